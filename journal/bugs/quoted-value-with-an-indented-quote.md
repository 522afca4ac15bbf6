# A valid quoted value was refused for a space before a quote

**Found by** a reviewing model: the CSV field `" ""a"""` made its row invalid.

**Cause.** `checkIndentedQuotes` looked only at the parsed text, which equals that of a field without quoting.

**Fix.** It skips the fields that the parser reports as quoted.

**Cost.** None.

**Test.** `AmbiguousFilesTest.acceptsAQuotedValueThatBeginsWithASpaceAndAQuote`.
