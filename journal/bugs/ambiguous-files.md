# Files that have two valid readings

The developer of the event readers, a model, looked for inputs that no rule can decide. Each of these is byte for byte a valid file of another meaning,
so the manual states how it is read. `AmbiguousFilesTest` has the accepted neighbors of each rule.

| File | One origin | The other origin | Read as |
|---|---|---|---|
| Long IDs that are all multiples of 4,096 | Snowflake IDs with the sequence number 0 | Snowflake IDs with small sequence numbers, cast to float64 and back | Exact |
| A few IDs that end in `0000` among thousands | Chance | A few rounded IDs | Exact |
| `like,Sun, sea` under `action,title,user`, or `like,Sun, sea,` if every row ends in a comma | The user `sea` | The title `Sun, sea` and no user | The user `sea` |
| `red-fox`, `blue-owl` in a list column | Two slugs | Two lists of a color and an animal | Slugs |
| `topics,uid,kind` among rows of strings only | A row with the unknown action `kind` | A header that renames every column | An invalid row, which `--skip-invalid` skips with a note |

Refusing these would refuse most Snowflake IDs, every column of slugs, and every use of `--skip-invalid` on strings.
