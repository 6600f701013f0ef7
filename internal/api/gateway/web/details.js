// All there is to know of one call or log, uncut.

import { el, fields, fullAddress, grouped, onEthereum, slowButton, table } from "./dom.js";
import { logArgs } from "./format.js";
import { call } from "./rpc.js";

const code = (text) => text && text !== "0x" && el("code", text);

const named = (args, prefix) => (args ?? []).map((arg, i) => [`${prefix}${arg.name || i}`, el("code", arg.value)]);

export function details({ call: c, log }, position) {
  if (log) return el("div.details", fields([["Address", code(fullAddress(log.address))], ...named(logArgs(log), ""), ["Extra bytes", code(log.event?.extra)]]));
  return el("div.details", fields([
    ["Call", c.path],
    ["From", code(fullAddress(c.from))],
    ["To", code(fullAddress(c.to))],
    ["Value", code(c.value && onEthereum() ? `${c.value} wei` : c.value)],
    ["Gas", `${grouped(c.gasUsed)} used of ${grouped(c.gas)}; ${grouped(c.ownGas)} in its own code`],
    ...named(c.function?.args, "→ "),
    ...named(c.returns ?? c.reason?.args, "← "),
    ["Input", code(c.input)],
    ["Output", code(c.output)],
    ["Error", c.error],
  ]), steps(position, c.path));
}

/** Loads a call's own steps, a page at each click. */
function steps(position, path) {
  const list = table(["PC", "Opcode", "Gas", "Cost", "Stack, top first"], []);
  const rows = list.querySelector("tbody");
  const load = async () => {
    const page = await call("tracewell_getSteps", position, path, rows.children.length);
    rows.append(...page.steps.map((s) => el("tr",
      el("td", s.pc), el("td", s.op, s.error && [" ", el("span.tag.bad", s.error)]), el("td", grouped(s.gas)), el("td", grouped(s.cost)),
      el("td", s.stack.join(" "), s.below > 0 && el("span.quiet", ` and ${s.below} more`)))));
    const shown = rows.children.length > 0 ? list : el("p.quiet", "This call ran no code.");
    if (!shown.isConnected) more.before(shown);
    more.textContent = "Show more steps";
    if (page.more) return;
    shown.tabIndex = -1;
    if (document.activeElement === more) shown.focus({ preventScroll: true });
    more.remove();
  };
  const more = slowButton("Show steps", load);
  return el("div.steps", more);
}
