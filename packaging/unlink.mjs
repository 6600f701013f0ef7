// Takes a folder with a copy of the manual, and turns each link to a file that is not there into that file's path in the source.
import { existsSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";

process.chdir(process.argv[2]);
for (const page of readdirSync(".", { recursive: true, encoding: "utf8" }).filter((name) => name.endsWith(".md"))) {
  const text = readFileSync(page, "utf8").replace(/\[([^\]]+)\]\(([^):#]+)(?:#[^)]*)?\)/g, (link, words, target) => {
    const path = join(dirname(page), target);
    return existsSync(path) ? link : `${words} (\`${path}\` in the source)`;
  });
  writeFileSync(page, text);
}
