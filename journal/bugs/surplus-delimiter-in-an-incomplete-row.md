# A surplus delimiter in a row that lacks its required last value (remainder of U7)

- **Found by** the developer of the first fix, a model. `like,Sun, sea,` under `action,title,user` trained the user `sea`, with only a note.
- **Cause.** A required last column was assumed to have a value, so the empty field counted as padding.
- **Fix.** A row with more fields than another is invalid if its last value would also be valid in the column that it may have come from.
- **Cost.** A delimiter that ends only some lines is accepted in fewer files: the last value must fit no neighbor, as an action after an integer ID.
- **Tests.** `AmbiguousFilesTest.refusesASurplusDelimiterInARowThatLacksItsRequiredLastValue` and `acceptsATrailingDelimiterAfterAValueThatFitsNoEarlierColumn`.
