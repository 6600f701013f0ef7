// The worker's script, in Node or in a browser.

import { createEngine } from "./engine.js";

const parent = globalThis.process?.getBuiltinModule?.("node:worker_threads").parentPort;
const order = createEngine((report) => (parent ?? globalThis).postMessage(report, report.type === "answer" ? report.json.map((part) => part.buffer) : []));
if (parent) parent.on("message", order);
else addEventListener("message", (event) => order(event.data));
