# The locale changed the name of a group or a replay

A model tester ran `consume --group märz` once with a UTF-8 locale and once without one, as cron does, and the topic was trained twice. Without a locale, the replay `二月` also counted as a duplicate of `一月`.

In the POSIX locale the JVM replaces each non-ASCII byte of an argument by U+FFFD. Every command now refuses such an argument, and names the remedy.
Setting the locale in the launcher was rejected: it would silently rename a group that has always run without one, and train its topic again.

`CommandLineIT.refusesAnArgumentThatTheLocaleCannotDecode` tests it.
