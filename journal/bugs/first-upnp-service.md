# Only the router's first UPnP service was asked

Found by a tester (a model). A router listed a line that was down before the one that was up.

**Cause.** The search returned its first match.

**Fix.** Each service is asked in turn, and those that say they are connected come first. It costs a request for each.

**Test.** `TestEachOfARoutersServicesIsAsked`.
