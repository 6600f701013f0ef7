# The search box showed another block than was typed

- **Found by:** a tester (a model): `ADDRESS at block #50` showed the newest block, as verified.
- **Cause:** a pattern took what it knew from the text, and ignored the rest.
- **Fix:** text with an address must match from end to end, or it stays in the box with a message. So does text with two hashes, or a hash and a position.
- **Test:** "text with an address is understood whole…" in `test/clients/page.test.mjs`. **Cost:** an address is no longer picked out of a sentence.
