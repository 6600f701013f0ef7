// Joins modules into one script, for a worker and for a page that is opened from a disk. A bundler
// would do more, but `npm pack` must work in a fresh clone. Only these forms are known, each on one line:
//
//   import { a, b } from "./x.js";    export function, async function, class or const
//   import a from "./x.js";           export default      export { a };

import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { Script } from "node:vm";

/**
 * @param {string} entry
 * @param {Map<string, string>} standIns files to use in the place of others
 */
export function link(entry, standIns = new Map()) {
  /** @type {Map<string, string>} */
  const variables = new Map();
  let script = "";

  /** @type {(path: string) => string} */
  function add(path) {
    path = standIns.get(path) ?? path;
    let variable = variables.get(path);
    if (variable) return variable;
    variables.set(path, (variable = `module$${variables.size}`));
    /** @type {string[]} */
    const names = [];
    const body = readFileSync(path, "utf8")
      .replace(/^import (.+) from "(\..+)";$/gm, (_, what, from) => `const ${what.startsWith("{") ? what : `{ main$: ${what} }`} = ${add(join(dirname(path), from))};`)
      .replace(/^export default /m, "export const main$$ = ")
      .replace(/^export \{ (\w+) \};$/gm, (_, name) => (names.push(name), ""))
      .replace(/^export ((?:async function|function|class|const) ([\w$]+))/gm, (_, declaration, name) => (names.push(name), declaration));
    script += `const ${variable} = (() => {\n${body}\nreturn { ${names.join(", ")} };\n})();\n`;
    return variable;
  }

  add(entry);
  script = `"use strict";\n${script}`;
  void new Script(script); // any other form is a syntax error here
  return script;
}
