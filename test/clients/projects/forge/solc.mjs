#!/usr/bin/env node
// Stands in for the compiler that forge would download.

import { readFileSync } from "node:fs";
import solc from "solc";

console.log(process.argv.includes("--version") ? `Version: ${solc.version()}` : solc.compile(readFileSync(0, "utf8")));
