// The page's tests again, for a program that was built without the browser's verifier.

process.env.TRACEWELL = process.env.PLAIN_TRACEWELL;
await import("./page.test.mjs");
