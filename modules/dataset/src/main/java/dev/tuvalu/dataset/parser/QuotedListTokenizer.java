package dev.tuvalu.dataset.parser;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits the text between the brackets of a list that has quoted elements, and possibly unquoted ones. */
final class QuotedListTokenizer {
    static final String QUOTED_ELEMENT = "'(?:[^'\\\\]|\\\\.|'')*+'|\"(?:[^\"\\\\]|\\\\.|\"\")*+\"";

    /** NumPy separates these by whitespace alone. */
    private static final Pattern LITERAL =
            Pattern.compile("(" + QUOTED_ELEMENT + ")|(?:None|nan)(?=\\s+(?:['\"]|(?:None|nan)\\b))", Pattern.DOTALL);

    private static final Pattern LITERAL_START = Pattern.compile("\\s+(?:['\"]|(?:None|nan)\\b)");

    private static final Pattern ESCAPE = Pattern.compile(
            "\\\\(?:x\\p{XDigit}{2}|u\\p{XDigit}{4}|U00(?:0\\p{XDigit}|10)\\p{XDigit}{4}|.)|''|\"\"", Pattern.DOTALL);

    private static final String ESCAPE_NAMES = "btnfr\\/'\"";
    private static final String ESCAPE_VALUES = "\b\t\n\f\r\\/'\"";

    private QuotedListTokenizer() {}

    /** @param resolver converts each unquoted element */
    static List<String> splitElements(String text, CharMatcher separators, UnaryOperator<String> resolver) {
        List<String> elements = new ArrayList<>();
        Matcher literal = LITERAL.matcher(text);
        Matcher nextLiteral = LITERAL_START.matcher(text);
        CharMatcher elementStart = separators.or(CharMatcher.whitespace()).negate();
        int end;
        for (int start = elementStart.indexIn(text); start >= 0; start = elementStart.indexIn(text, end)) {
            if (literal.region(start, text.length()).lookingAt()) {
                end = literal.end();
                int next = elementStart.indexIn(text, end);
                checkArgument(
                        next < 0
                                || separators.matchesAnyOf(text.substring(end, next))
                                || nextLiteral.region(end, text.length()).lookingAt(),
                        ListParser.UNKNOWN_NOTATION);
                elements.add(literal.group(1) == null ? "" : unquoteElement(literal.group(1)));
            } else {
                int separatorIndex = separators.indexIn(text, start);
                end = separatorIndex < 0 ? text.length() : separatorIndex;
                elements.add(resolver.apply(text.substring(start, end).strip()));
            }
        }
        return elements;
    }

    private static String unquoteElement(String literal) {
        return ESCAPE.matcher(literal.substring(1, literal.length() - 1))
                .replaceAll(escape -> Matcher.quoteReplacement(decodeEscape(escape, literal.charAt(0))));
    }

    private static String decodeEscape(MatchResult escape, char quote) {
        String text = escape.group();
        if (text.charAt(0) != '\\') {
            return text.charAt(0) == quote ? text.substring(1) : text;
        }
        if (text.length() > 3) {
            return Character.toString(Integer.parseInt(text.substring(2), 16));
        }
        int index = ESCAPE_NAMES.indexOf(text.charAt(1));
        checkArgument(index >= 0, "has the unknown escape sequence %s", text);
        return ESCAPE_VALUES.substring(index, index + 1);
    }
}
