# `call` kept a string's quotes

- **Found by:** a tester (a model): `'"gold"'` had 4 bytes in `cast call`, and 6 here.
- **Cause:** quotes were taken off only within a list.
- **Fix:** one function takes them off any value, and refuses text after the closing one. A signature that lacks a comma, and a padded word with no `0x`, were misread too, and get a message.
- **Test:** `TestEncodedArgumentsDecode`. **Cost:** a string that begins with a quote needs the other kind around it.
