# `consume` created a numeric feature's deleted rows again

The filter of deleted IDs skipped numeric columns, because "the rows of a number belong to no record", and a unit test asserted that. So a Kafka record from before a deletion
selected the deleted rows again.

A number now counts as a deleted ID if either of its two rows has a later deletion. An optional number is removed from its event, and a record with a required one is dropped and counted,
like one with any other deleted ID.

A model found it in the [unreleased work](../unreleased-features.md).
`DecodedRecordsTest.removesAnEarlierNumberWhoseRowWasDeletedOrDropsItsRecordIfTheNumberIsRequired` replaces that unit test.
