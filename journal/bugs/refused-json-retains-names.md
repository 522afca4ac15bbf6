# Refused JSON requests exhausted the heap (X2)

**Found by** the stress tester, a model. A replica with 800 MB of heap exited after 1,800 requests, each with an unknown field of 49 kB.

**Cause.** The one `JsonFactory` added every field name to its symbol table, which no budget counts.

**Fix.** A refused body replaces the factory. An accepted request has only the schema's names. Disabling the table would select Jackson's character
parser, which replaces malformed UTF-8 instead of refusing it. A limit on a name's length would refuse Kafka records with a long ignored field.

**Cost.** The next request rebuilds the table from its own names. Jackson's cache of a few hundred interned names remains, and `consume` keeps up to 6,000 names of the fields that it ignores.

**Test.** `JsonReaderTest.retainsNoFieldNameOfARefusedBody`.
