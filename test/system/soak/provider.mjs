// Answers JSON-RPC through the JavaScript package: node provider.mjs ROOT_FILE PORT GATEWAY...

import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { createProvider } from "../../../js/src/index.js";

const [rootFile, port, ...gateways] = process.argv.slice(2);
const provider = await createProvider({ root: readFileSync(rootFile), gateways });
provider.on("message", (message) => console.log(JSON.stringify(message)));

createServer(async (request, response) => {
  const reply = await json(request)
    .then(({ method, params }) => provider.request({ method, params }))
    .then((result) => ({ result }), ({ code, message, data }) => ({ error: { code, message, data } }));
  response.end(JSON.stringify({ jsonrpc: "2.0", id: 1, ...reply }));
}).listen(Number(port), "127.0.0.1");
