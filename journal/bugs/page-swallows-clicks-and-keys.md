# The trace page's links named the wrong call, and its search box took no keys

Found by a tester (a model), who clicked and typed as people do.

**Cause.** Two handlers were set as `onclick` and `onkeydown`, and returned `false` when they had nothing to do, which cancels the event. The tests filled the box without keys, and clicked only a link that was current.

**Fix.** Both are listeners, whose result means nothing. Every browser test now types key by key. Smaller faults went with it: numbers with commas in a search, `HASH/0` and `block 5` in the box,
a second click on a download, an empty answer from a proxy, lost focus after "Show steps", and long labels on a phone.

**Tests.** `test/clients/page.test.mjs`.
