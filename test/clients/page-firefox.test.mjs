// The page's tests again, in Firefox.

process.env.TEST_BROWSER = "firefox";
await import("./page.test.mjs");
