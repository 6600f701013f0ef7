# A client could read a false part after its deadline, and ban nobody

**Found by** a run on 100 machines with full cores, where 2 invalid responses went undetected. Both were in requests that ended at their deadlines. That this was their cause is likely, and not proved.

**Cause.** A client went on checking the parts that had come, though its time was up. Its replay then halts with no verdict. Nothing of such a part is used.

**Fix.** A client begins no check once its time is up.

**Test.** `TestAClientReadsNoPartOnceItsTimeIsUp`, in which it read 31 parts for 2.

**Left.** The deadline can still fall inside the check of a false part, or before the true part has come that would tell a lie from a collision of short hashes. The sender is then not banned for that response.
