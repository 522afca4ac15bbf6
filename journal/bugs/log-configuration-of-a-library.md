# Nodes used BookKeeper's log configuration

After the version changed to 0.3.0, `scripts/test-disk-faults` reported no torn record in any trial. The records were there, but the nodes had written no `.log` file.
They logged every library's INFO lines to standard output, without rotation.

BookKeeper's jar has a `log4j2.xml` too, and the JVM expands `lib/*` in the directory's order. On ext4 that order follows a hash of the names,
so it changes with the version, and with each file system's hash seed. Earlier releases had this defect on some machines.

The first fix put Tuvalu's jar first in `bin/tuvalu`, which left the bug in every other program that uses `lib/*`. The configuration now has a name of its own, which `log4j2.component.properties` selects. `CommandLineIT.usesItsOwnLogConfigurationInAnyDirectoryOrder` tests it.
