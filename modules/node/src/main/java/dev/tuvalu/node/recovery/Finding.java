package dev.tuvalu.node.recovery;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A part of the report, and the kinds of state that it reports as lost or possibly lost. */
record Finding(String text, Set<Loss> losses) {
    Finding(String text, Loss... losses) {
        this(text, Set.of(losses));
    }

    /** Returns the line of the report about {@code subject}. */
    static Finding joinFindings(String subject, List<Finding> findings) {
        return new Finding(
                findings.stream().map(Finding::text).collect(Collectors.joining(" ", subject + ": ", "")),
                findings.stream().flatMap(finding -> finding.losses.stream()).collect(Collectors.toSet()));
    }
}
