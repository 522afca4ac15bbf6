# A storage node failed on its own registration

The [unreleased work](../unreleased-features.md) had this fix without a journal entry, so how it first showed is not recorded.

ZooKeeper's client repeats a creation whose response was lost. The repetition of a bookie's registration then gets `NodeExists`, which BookKeeper reports as a failure although this session owns the znode.
`BookieRegistry` now registers once more, and that call recognizes its own znode. `BookieRegistryTest` repeats every creation.
