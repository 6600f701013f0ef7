# Anonymous events and addresses in structs were not named

Found by a tester (a model). Events were looked up only by their first topic, and labels were applied only to values whose type begins with `address`.

**Fix.** An anonymous event is named if the log fits it exactly and fits no other. Labels apply inside any value whose type has an address, but not inside its strings.

**Tests.** `TestAnAnonymousEventIsNamedOnlyIfNoOtherFits`, `TestLabelsReachIntoStructsButNotIntoStrings`.
