# `EventSender` checked events against outdated actions (C12)

**Found by** the clients tester, a model. After the actions had changed, one removed action failed its whole batch, and a new action was refused.

**Cause.** The sender copied the actions in its constructor.

**Fix.** It reads them from the client's current topology. A batch that is already open or in flight when one of its actions is removed still fails whole.

**Cost.** None known.

**Test.** `EventSenderTest.followsAChangeOfTheActions`.
