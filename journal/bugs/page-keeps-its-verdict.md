# The page kept "Verified" when a changed file was chosen again

- **Found by:** a tester (a model), in Chromium.
- **Cause:** for the same path the browser fires `cancel`, and the page listened only for `change`.
- **Fix:** a picker is emptied as it opens, and the page starts afresh on either event.
- **Test:** "the page reads a file afresh…" in `test/clients/package.test.mjs`. **Cost:** closing the picker with no choice clears the file.
