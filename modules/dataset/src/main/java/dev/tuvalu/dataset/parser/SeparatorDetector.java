package dev.tuvalu.dataset.parser;

import static dev.tuvalu.api.ErrorMessages.quoteValue;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Sets;
import dev.tuvalu.dataset.Notices;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Detects a column of string lists that has another separator than the assumed one. {@code a/b} alone may be one ID or
 * two, so the evidence is the whole column. A character inside unquoted elements is taken for a separator if no list
 * has the assumed separator, or if the parts that it joins also occur alone or in the opposite position.
 */
final class SeparatorDetector {
    private static final int MAX_SAMPLE_SIZE = 4096;

    /** These are usual inside one word, so only the second kind of evidence applies to them. */
    private static final CharMatcher WORD_JOINERS = CharMatcher.anyOf("-_.'\u2019");

    private static final CharMatcher POSSIBLE_SEPARATORS =
            CharMatcher.forPredicate(SeparatorDetector::isPossibleSeparator);

    private static final class Candidate {
        private final String firstOccurrence;
        private long listCount;
        private long lastListNumber;

        Candidate(String firstOccurrence) {
            this.firstOccurrence = firstOccurrence;
        }
    }

    private record EndParts(String first, String last) {}

    private final char assumedSeparator;
    private final Map<Character, Candidate> candidates = new LinkedHashMap<>();
    private final Set<String> sampledElements = new HashSet<>();
    private long listNumber;
    private long separatedListCount;

    SeparatorDetector(char assumedSeparator) {
        this.assumedSeparator = assumedSeparator;
    }

    void addList(ListParser.TextList list, Supplier<String> location) {
        listNumber++;
        separatedListCount += list.elements().size() > 1 ? 1 : 0;
        if (!list.hasQuotes()) {
            list.elements().forEach(element -> addElement(element, location));
        }
    }

    void finishInput(Notices notices) throws IOException {
        for (var entry : candidates.entrySet()) {
            char character = entry.getKey();
            Candidate candidate = entry.getValue();
            boolean joinsWords = WORD_JOINERS.matches(character);
            String remedy = "--list-separator '%s' splits it, and --list-separator '%s' keeps it"
                    .formatted(character, assumedSeparator);
            // Lists of slugs share words too, so a word joiner needs more evidence where lists have the assumed
            // separator.
            boolean isSeparator = joinsWords
                    ? candidate.listCount > separatedListCount && separatesElements(character, separatedListCount == 0)
                    : separatedListCount == 0 || separatesElements(character, true);
            if (isSeparator) {
                throw new IOException("%s may be one ID, or several that are separated by %s; %s"
                        .formatted(candidate.firstOccurrence, quoteValue(String.valueOf(character)), remedy));
            }
            if (!joinsWords) {
                notices.addStatement("%s is read as one ID; %s".formatted(candidate.firstOccurrence, remedy));
            }
        }
    }

    private void addElement(String element, Supplier<String> location) {
        if (sampledElements.size() < MAX_SAMPLE_SIZE) {
            sampledElements.add(element);
        }
        String interior = POSSIBLE_SEPARATORS.trimFrom(element);
        for (int index = 0; index < interior.length(); index++) {
            char character = interior.charAt(index);
            if (isPossibleSeparator(character)) {
                Candidate candidate = candidates.computeIfAbsent(
                        character, _ -> new Candidate(location.get() + ": " + quoteValue(element)));
                candidate.listCount += candidate.lastListNumber == listNumber ? 0 : 1;
                candidate.lastListNumber = listNumber;
            }
        }
    }

    /**
     * Tests whether at least two, and half, of the elements with the character begin and end with other elements.
     *
     * @param countsOppositeEnds also takes a part for an element if it occurs both first and last
     */
    private boolean separatesElements(char character, boolean countsOppositeEnds) {
        List<EndParts> elements = sampledElements.stream()
                .filter(element -> element.indexOf(character) > 0)
                .map(element -> new EndParts(
                        element.substring(0, element.indexOf(character)).strip(),
                        element.substring(element.lastIndexOf(character) + 1).strip()))
                .toList();
        Set<String> knownParts = new HashSet<>(sampledElements);
        if (countsOppositeEnds) {
            // A locale such as de-de does not show that the parts change their positions.
            List<EndParts> unequalEnds = elements.stream()
                    .filter(ends -> !ends.first().equals(ends.last()))
                    .toList();
            knownParts.addAll(Sets.intersection(
                    unequalEnds.stream().map(EndParts::first).collect(Collectors.toSet()),
                    unequalEnds.stream().map(EndParts::last).collect(Collectors.toSet())));
        }
        knownParts.remove("");
        long compositeCount = elements.stream()
                .filter(element -> knownParts.contains(element.first()) && knownParts.contains(element.last()))
                .count();
        return compositeCount >= 2 && 2 * compositeCount >= elements.size();
    }

    private static boolean isPossibleSeparator(char character) {
        return switch (Character.getType(character)) {
            case Character.NON_SPACING_MARK,
                    Character.COMBINING_SPACING_MARK,
                    Character.ENCLOSING_MARK,
                    Character.START_PUNCTUATION,
                    Character.END_PUNCTUATION,
                    Character.OTHER_NUMBER,
                    Character.FORMAT,
                    Character.SURROGATE -> false;
            default -> !Character.isLetterOrDigit(character);
        };
    }
}
