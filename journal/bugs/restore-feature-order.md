# A restore with another feature order (O1)

**Found by** the operator tester, a model. After a restore into a cluster with `model.features = [user, clip, category, author]`, the
scores were right. One million events later, the idle users' rankings were near chance.

**Cause.** A category's embedding decays toward its initial value, which was derived from the feature's ID. Under another ID every
category moved to an unrelated vector, while the users' embeddings still referred to the old ones.

**Fix.** The initial value is derived from a seed per feature. The seeds are stored in the dense network (format 4), so each snapshot has
them, and `DenseModels.convertModel` moves them with their features. Earlier formats have the features' IDs as seeds. Owners of sparse
shards do not read the network, so a push ends with the seeds, at one byte per feature. A restore sets the network before the rows as well
as after them: at the peak's rate, half a second of events with the wrong seeds does the damage.

**Rejected.** A seed in the stored schema is fixed when the target cluster is created, before it knows the snapshot. Every target with a
configuration of its own would then have to be refused.

**Cost.** A new format of the dense network, which earlier releases cannot read, and one byte per feature in each push.

**Test.** `DenseModelsTest.aMovedFeatureDecaysTowardTheSameEmbedding`.
