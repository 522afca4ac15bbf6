# `EventSender` kept every batch

A model tester ran one sender with a heap of 192 MB, which was exhausted after 3.27M events. After one failed batch, each later `flushEvents` failed with that batch's exception.

`Batch` was a record in a hash set, and its map of tokens changed after the insertion. The removal therefore never found it. It is now a class with identity equality.

Two more causes of the same symptoms:

- The batch left the set after its flush had failed, so a flush that followed at once could still include it. It now leaves first.
- The linger timer referred to a batch that was already sent, which with a long linger kept all of them. It is now cancelled.

`EventSenderTest.flushAfterAReportedFailureCoversOnlyLaterEvents` and `releasesASavedBatchBeforeItsLingerEnds` test it. The cost is one cancelled timer per batch.
