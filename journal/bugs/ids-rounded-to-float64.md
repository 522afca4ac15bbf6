# IDs that were rounded to float64 were accepted (Y5)

The tables tester, a model, wrote 19-digit IDs as JavaScript and jq 1.6 do. Twenty clips became three, without a note, because an ID with 16 or 17 significant digits counted as exact.

Such an ID now counts as rounded if it is the shortest decimal of a float64 above 2^53, and its zeros after 17 digits are evidence. `ExportedFilesTest.refusesIdsThatAreRoundedToFloat64` has the case.

It costs exact IDs of that form a `--verbatim-ids`. [A later rule](rounded-ids-among-exact-ones.md) covers IDs of up to 17 digits, and casts back to integers.
