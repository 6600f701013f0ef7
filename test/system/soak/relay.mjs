// Stands in for one more source, which can be killed or paused by itself: node relay.mjs PORT FEED_PORT

import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";

const [port, feed] = process.argv.slice(2).map(Number);
createServer((caller) => pipeline(caller, connect(feed, "127.0.0.1"), caller, () => {})).listen(port, "127.0.0.1");
