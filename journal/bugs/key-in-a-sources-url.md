# Errors showed the key in a source's URL

**Found by** reading the code, by a model.

**How it showed.** Providers put a key in a URL's path or query. A failed call named the whole URL, in a bridge's or an attester's log and on its `/health`, which asks for no login. Only a password was hidden.

**Fix.** A message names the scheme, the host and the feed's own path. The server's text is masked too, since error pages repeat the request. A query is now sent after the feed's path, and not before it.

**Test.** `TestAKeyInTheURLIsSentAndNeverShown`.

**Cost.** An error no longer shows a mistyped path.
