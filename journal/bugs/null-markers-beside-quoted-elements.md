# `NA` was dropped beside a quoted list element (Y2)

The tables tester, a model, found this regression of the list notations: PostgreSQL's `{NA,"live set"}` lost `NA`, even with `--verbatim-ids`. Every null marker of every tool counted as a null once a list had a quoted element.

The markers now depend on the notation. In braces with double quotes only `NULL` is a null, and `NA` is one only inside `c()`. Elsewhere it is refused, or an ID with `--verbatim-ids`. `ListNotationsTest` has the cases.

**Cost.** Some lists with an unquoted `NA` are refused.
