# A few filters with a million empty topics took a gateway to 900 MB

**Found by** a tester (a model).

**Cause.** Nothing bounded the list. Each 3 bytes of it became over 100, and a body pays for 30.

**Fix.** Over four topics are refused, as at geth, before any is decoded. That goes for `eth_getLogs`, filters, subscriptions and evidence. The peak with eight callers was 347 MB.

**Cost.** A filter with five topics was an empty list, and is now error -32602.

**Test.** `TestManyTopicsAreRefusedBeforeTheyAreDecoded`.
