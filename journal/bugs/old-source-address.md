# After a change of route, a program sent from its old address

Found by two testers (models). When a VPN came up or a second line took over, a gateway, bridge or peer was cut off until it was restarted.

**Cause.** A socket on all addresses noted where each sender had last reached it, and sent everything to that sender from there. Only a packet from the sender could correct that, and none could come.

**Fix.** Only replies are tied to the address that was called, and only a caller's packets set it. It costs nothing.

**Test.** `TestCallsLeaveFromWhereTheRoutesSay`.
