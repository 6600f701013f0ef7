// Draws /status every two seconds. All text goes in through textContent.

const states = {
  serving: "Serving",
  checking: "Serving, counting copies",
  troubled: "Serving, with a problem",
  uncounted: "Serving, given no data",
  joining: "Joining",
  alone: "Joining, data at risk",
  unreachable: "Not reachable",
  duplicate: "Identity in use twice",
  disk_failing: "Disk failing",
  retiring: "Retiring",
  offline: "Not answering",
};

const all = (selector) => [...document.querySelectorAll(selector)];
const count = (n) => n.toLocaleString("en");
const plural = (n, one, many) => `${count(n)} ${n === 1 ? one : many}`;

function scaled(n, unit) {
  const prefixes = ["", "k", "M", "G", "T", "P"];
  for (; n >= 999.5; n /= 1000) prefixes.shift();
  return `${Number(n.toPrecision(3))} ${prefixes[0]}${unit}`;
}
const bytes = (n) => scaled(n, "B");
const speed = (bytesPerSecond) => scaled(8 * bytesPerSecond, "bit/s");

function duration(seconds) {
  const [size, unit] = [[86400, "day"], [3600, "hour"], [60, "minute"]].find(([size]) => seconds >= 2 * size) ?? [1, "second"];
  return plural(Math.floor(seconds / size), unit, `${unit}s`);
}

function element(tag, text = "") {
  return Object.assign(document.createElement(tag), { textContent: text });
}

function drawState(state, advice) {
  document.body.className = state;
  document.querySelector("#state").textContent = states[state];
  const box = document.querySelector("#advice");
  box.hidden = !advice;
  // A screen reader speaks an alert each time that it is set.
  if (box.textContent !== advice) box.textContent = advice;
}

function drawDisk(s) {
  const parts = [s.bundle_bytes, s.locator_bytes, s.blob_bytes];
  parts.push(Math.max(0, s.used_bytes - parts.reduce((a, b) => a + b)));
  all(".stack i").forEach((bar, i) => (bar.style.width = `${(100 * parts[i]) / s.capacity_bytes}%`));
  return { other_bytes: parts.at(-1) };
}

function drawTraffic(s) {
  const samples = s.traffic;
  const peak = Math.max(125, ...samples.flatMap((t) => [t.sent, t.received]));
  const steps = Math.max(samples.length - 1, 1);
  for (const [line, field] of [[".one", "sent"], [".two", "received"]]) {
    const points = samples.map((t, i) => `${(100 * i) / steps},${100 - (100 * t[field]) / peak}`);
    document.querySelector(`polyline${line}`).setAttribute("points", points.join(" "));
  }
  const now = samples.at(-1) ?? { sent: 0, received: 0 };
  return {
    sending: speed(now.sent),
    receiving: speed(now.received),
    scale: speed(peak),
    window: `${duration(steps * s.sample_seconds)} ago`,
  };
}

function drawCopies(s) {
  const most = Math.max(1, ...s.copies);
  const columns = s.copies.map((shards, copies) => {
    const column = element("li");
    const bar = element("i");
    bar.style.height = shards ? `max(2px, ${(3.6 * shards) / most}rem)` : "0";
    column.append(element("b", shards ? count(shards) : ""), bar, element("span", copies));
    return column;
  });
  document.querySelector(".histogram").replaceChildren(...columns.slice(1));
  const fewest = s.copies.findIndex((shards) => shards > 0);
  const goal = s.copies.length - 1;
  if (isChecking(s)) return { fewest: fewest > 0 ? `Counting: at least ${fewest} of ${goal} copies` : "Counting copies" };
  if (fewest < 0) return { fewest: "No shards yet" };
  return { fewest: fewest === goal ? `Every shard has ${goal} copies or more` : `At least ${fewest} of ${goal} copies` };
}

// Until a peer has heard from the other holders, it knows neither their copies nor what it has missed.
const isChecking = (s) => s.unchecked_shards > 0 || s.state === "joining";

// A peer that holds data and hears nobody may have the last copy.
const isAlone = (s) => s.state === "joining" && s.advice.includes("no other peer answers") && s.bundles + s.locators > 0;

function shownState(s) {
  if (s.state !== "serving") return isAlone(s) ? "alone" : s.state;
  if (s.advice.startsWith("this peer is given no data")) return "uncounted";
  return s.advice ? "troubled" : isChecking(s) ? "checking" : "serving";
}

function repairState(s) {
  if (isAlone(s)) return "No other peer answers";
  if (s.behind_shards) return `Catching up on ${plural(s.behind_shards, "shard", "shards")}`;
  if (isChecking(s)) return "Comparing with other peers";
  return s.state === "serving" ? "Up to date" : "Taking nothing new";
}

function draw(s) {
  drawState(shownState(s), s.advice);
  const values = {
    ...s,
    ...drawDisk(s),
    ...drawTraffic(s),
    ...drawCopies(s),
    uptime: duration(s.uptime_seconds),
    behind: repairState(s),
  };
  for (const [name, format] of Object.entries({ text: String, count, bytes })) {
    for (const cell of all(`[data-${name}]`)) cell.textContent = format(values[cell.dataset[name]]);
  }
}

async function refresh() {
  const status = await fetch("status", { signal: AbortSignal.timeout(5000) })
    .then((response) => response.json())
    .catch(() => null);
  if (status) draw(status);
  else drawState("offline", "The peer does not answer. These figures are the last that it gave.");
  setTimeout(refresh, 2000);
}

refresh();
