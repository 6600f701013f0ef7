// The call tree. Rows are built a stretch at a time, when first shown, so a
// transaction with tens of thousands of calls shows at once.

import { details } from "./details.js";
import { button, el, grouped, nameOf, plural } from "./dom.js";
import { event, failure, invocation, logArgs, returned } from "./format.js";

/** The tree starts open to the depth at which it has at most this many rows. */
const openRows = 400;
/** How many of a call's entries are built at once. */
const stretch = 200;

/** The commas in a number, which a search ignores. */
const separators = /(?<=\d),(?=\d)/g;

/** What a call's row says of it. */
const summary = (c) => [
  invocation(c), returned(c),
  c.missingPrecompile && [" ", el("span.tag.warn", `no ${c.missingPrecompile} precompile`)],
  c.rolledBack && [" ", el("span.tag.warn", "rolled back")],
  c.undoneLogs > 0 && [" ", el("span.tag.warn", `${plural(c.undoneLogs, "event")} undone`)],
  c.passedUp && [" ", el("span.tag.bad", "passed the failure up")],
  c.error && !c.passedUp && el("div.failure", c.origin ? el("span.tag.origin", "origin") : el("span.tag.bad", "origin unclear"), " ", failure(c)),
];

const gasUsed = (c) => `${grouped(c.gasUsed)} gas`;

/** A call or a log, with its place in the tree and, once shown, its elements. */
class Node {
  constructor({ call, log }, parent, all) {
    Object.assign(this, { call, log, parent, depth: parent ? parent.depth + 1 : 0 });
    all.push(this);
    this.children = (call?.entries ?? []).map((entry) => new Node(entry, this, all));
  }

  /** All that a search looks at, in lower case: what its row shows, and the whole values. */
  get text() {
    const { call: c, log } = this;
    const decoded = (d) => d && [d.name, d.args.map((arg) => [arg.name, arg.value])];
    const parts = () => log
      ? ["emit", el("span", event(log)).textContent, log.address, nameOf(log.address), log.topics, log.data, decoded({ name: log.event?.name, args: logArgs(log) })]
      : [c.type, el("span", summary(c)).textContent, gasUsed(c), c.to, nameOf(c.to), c.value, c.input, c.output, c.error, decoded(c.function), decoded(c.reason), decoded({ args: c.returns ?? [] })];
    return (this.searchable ??= parts().flat(Infinity).join(" ").toLowerCase().replace(separators, ""));
  }
}

export class CallTree {
  #nodes = [];
  #matches = [];
  #selected;
  #missing = el("p.problem.notice", { role: "alert", hidden: true });

  /** target is what links name, and position is what the gateway is asked for. */
  constructor(root, target, position) {
    this.target = target;
    this.position = position;
    this.root = new Node({ call: root }, null, this.#nodes);
    this.failures = this.#nodes.filter((node) => node.call?.error && !node.call.passedUp);
    this.element = el("section.card", this.#toolbar(), this.#missing, el("div.scroll", el("ul.tree", this.#build(this.root))));
    const depths = this.#nodes.map((node) => node.depth).sort((a, b) => a - b);
    this.#openTo(Math.max(1, (depths[openRows] ?? Infinity) - 1));
  }

  /** Says where and why the whole transaction failed. */
  cause() {
    const origin = this.#origin();
    return [el("code", failure(origin.call)), " in ", this.#anchor(origin, {}, `call ${origin.call.path}`), !origin.call.origin && " or below it"];
  }

  /** Highlights the call that the address names, or none. */
  select(path) {
    const node = this.#nodes.find((n) => n.call && n.call.path === path);
    if (node) this.#reveal(node);
    else {
      this.#highlight(undefined);
      Object.assign(this.#missing, { hidden: !path, textContent: `This transaction has no call ${path}.` });
    }
  }

  #origin() {
    let node = this.root;
    while (node.call.passedUp) node = node.children.at(-1);
    return node;
  }

  #link(node) {
    return `#${this.target}/${node.call.path}`;
  }

  /** A link to a call, which also works if the address names that call already. */
  #anchor(node, properties, text) {
    const href = this.#link(node);
    const link = el("a", { href, ...properties }, text);
    link.addEventListener("click", () => href === location.hash && this.#reveal(node));
    return link;
  }

  #toolbar() {
    const count = el("output.quiet");
    const search = el("input", { type: "search", ariaLabel: "Search calls and logs", placeholder: "Search calls and logs", spellcheck: false });
    const show = (step) => {
      const n = this.#matches.length;
      const at = step ? (this.#matches.indexOf(this.#selected) + step + n) % n : 0;
      if (n > 0) this.#reveal(this.#matches[at]);
      count.value = n > 0 ? `${at + 1} of ${grouped(n)}` : search.value.trim() && "no match";
    };
    search.oninput = () => {
      this.#search(search.value.trim().toLowerCase().replace(separators, ""));
      show(0);
    };
    search.addEventListener("keydown", (e) => e.key === "Enter" && show(e.shiftKey ? -1 : 1));
    return el("div.heading.toolbar", el("h2", "Calls"), count, search,
      button("Expand all", () => this.#openTo(Infinity)),
      button("Collapse all", () => this.#openTo(0)),
      this.failures.length > 0 && button("Jump to failure", () => this.#nextFailure()));
  }

  #search(words) {
    for (const node of this.#matches) this.#mark(node, false);
    this.#matches = words ? this.#nodes.filter((node) => node.text.includes(words)) : [];
    for (const node of this.#matches) this.#mark(node, true);
  }

  #mark(node, matched) {
    node.matched = matched;
    node.row?.classList.toggle("match", matched);
  }

  /** Goes first to the failure that ended the transaction, then to each in turn. */
  #nextFailure() {
    const at = this.failures.indexOf(this.#selected);
    const node = at < 0 && this.root.call.error ? this.#origin() : this.failures[(at + 1) % this.failures.length];
    this.#reveal(node);
  }

  #reveal(node) {
    const above = []; // the node and its ancestors, outermost first, but for the root
    for (let n = node; n.parent; n = n.parent) above.unshift(n);
    for (const n of above) {
      this.#setOpen(n.parent, true);
      if (!n.row) this.#fill(n.parent, Math.floor(n.parent.children.indexOf(n) / stretch));
    }
    this.#highlight(node);
    // A log has no link of its own, so the address names its call.
    history.replaceState(history.state, "", this.#link(node.call ? node : node.parent));
    node.row.scrollIntoView({ block: "nearest" });
  }

  #highlight(node) {
    this.#missing.hidden = true;
    this.#selected?.row.classList.remove("selected");
    this.#selected = node;
    node?.row.classList.add("selected");
  }

  #openTo(depth) {
    // Parents come first, so each has built its rows by the time that they are opened.
    for (const node of this.#nodes) if (node.row) this.#setOpen(node, node.depth < depth);
  }

  #setOpen(node, open) {
    if (node.children.length === 0) return;
    if (open && !node.list) {
      const gap = (_, i) => el("li.gap", button(`Show more, from ${grouped(i * stretch + 1)} of ${grouped(node.children.length)}`, () => this.#fill(node, i)));
      node.gaps = Array.from({ length: Math.ceil(node.children.length / stretch) }, gap);
      node.row.parentNode.append((node.list = el("ul", node.gaps)));
      this.#fill(node, 0);
    }
    if (node.list) node.list.hidden = !open;
    node.toggle.ariaExpanded = open;
  }

  /** Puts the rows of one stretch of a call's entries in place of their gap. */
  #fill(node, i) {
    node.gaps[i].replaceWith(...node.children.slice(i * stretch, (i + 1) * stretch).map((child) => this.#build(child)));
  }

  #build(node) {
    const content = node.call ? this.#callRow(node) : [el("span.toggle"), el("span.kind.emit", "EMIT"), el("span.what", event(node.log))];
    node.row = el("div.row", content, this.#detailsButton(node));
    this.#mark(node, Boolean(node.matched));
    return el("li", node.row);
  }

  #callRow(node) {
    const c = node.call;
    const onclick = () => this.#setOpen(node, node.toggle.ariaExpanded !== "true");
    node.toggle = node.children.length > 0
      ? el("button.toggle", { type: "button", ariaLabel: `Calls and logs of call ${c.path}`, ariaExpanded: false, onclick })
      : el("span.toggle");
    return [
      node.toggle,
      el(c.error ? "span.kind.bad" : "span.kind", c.type),
      el(c.rolledBack ? "span.what.undone" : "span.what", summary(c)),
      el("span.gas", { title: `${grouped(c.ownGas)} of it in its own code` }, gasUsed(c)),
      this.#anchor(node, { className: "link", title: `Link to call ${c.path}`, ariaLabel: `Link to call ${c.path}` }, "#"),
    ];
  }

  #detailsButton(node) {
    let panel;
    const onclick = () => {
      if (panel) panel.hidden = !panel.hidden;
      else node.row.after((panel = details(node, this.position)));
      more.ariaExpanded = !panel.hidden;
    };
    const more = el("button.more", { type: "button", ariaExpanded: false, onclick }, "details");
    return more;
  }
}
