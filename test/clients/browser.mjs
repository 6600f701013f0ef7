// Where Chromium is. It imports no package, so that test/ethereum can use it too.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";

export function browserPath() {
  const names = ["chromium", "chromium-browser", "google-chrome"];
  const onPath = process.env.PATH.split(delimiter).flatMap((dir) => names.map((name) => join(dir, name)));
  return process.env.CHROMIUM ?? onPath.find(existsSync) ?? assert.fail("install Chromium, or name it in $CHROMIUM");
}
