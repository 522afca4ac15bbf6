package dev.tuvalu.dataset.parser;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.reader.RecordReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits the text of a list. An {@link IllegalArgumentException} completes a sentence about the value. */
public final class ListParser {
    /**
     * @param elements has the empty string for a null
     * @param omitsPythonNull is whether one null was an unquoted None or nan, which is a string in SQL's notation
     * @param hasUnquotedWord is whether one ID in brackets has a letter and no quotes, which Python never writes
     */
    record TextList(
            List<String> elements,
            boolean hasBrackets,
            boolean hasQuotes,
            boolean omitsPythonNull,
            boolean hasUnquotedWord) {}

    static final String UNKNOWN_NOTATION = "is not a list in a known notation, such as a b, [a, b] or [\"a\", \"b\"]";

    /** A call that constructs a list in Python, NumPy, R or Scala. The group is its arguments. */
    private static final Pattern CONSTRUCTOR = Pattern.compile(
            "(?:set|frozenset|list|array|c|List|WrappedArray|ArraySeq)\\((.*?)(?:,\\s*dtype=[^,]*)?\\)"
                    + "|(?:character|integer|numeric|logical)\\(0\\)",
            Pattern.DOTALL);

    /** Parentheses also occur in IDs, so a tuple of strings must be empty or begin with a literal. */
    private static final Pattern STRING_TUPLE = Pattern.compile("\\(\\s*(?:(?:['\"]|None,).*)?\\)", Pattern.DOTALL);

    /** NumPy 2 writes the type of each scalar in a Python list. */
    private static final Pattern NUMPY_SCALAR = Pattern.compile("(" + QuotedListTokenizer.QUOTED_ELEMENT
            + ")|\\bnp\\.\\w+\\((" + QuotedListTokenizer.QUOTED_ELEMENT + "|[^()]*+)\\)");

    private static final Pattern QUOTED_ELEMENT_START = Pattern.compile("(?:^|[\\s,;|])['\"]");

    /** The strings that DuckDB quotes in a list. */
    private static final Pattern SQL_QUOTED_STRING =
            Pattern.compile("|(?i:null)|\\s.*|.*\\s|.*[\"'(),:=\\[\\]{}\\\\].*", Pattern.DOTALL);

    private static final Pattern DOUBLE_QUOTED_ELEMENT_START = Pattern.compile("(?:^|,\\s)\"");

    /** Text with the brackets or quotes of another notation, or of a list that is cut off. */
    private static final Pattern OTHER_NOTATION = Pattern.compile(
            "[\\[{(\"].*|['<].*['>]|[\\w.]*[\\p{Alnum}][\\[{(].*[\\]})]|[^\\[{]*[\\]}]", Pattern.DOTALL);

    /** An unquoted element that is a nested value, has a part in quotes, or stands for omitted elements. */
    private static final Pattern MALFORMED_ELEMENT =
            Pattern.compile("[\\[{'].*|[^\"]*+\".*|[^']*+'.*'[\\]})]*|\\.\\.\\.", Pattern.DOTALL);

    private static final CharMatcher OTHER_SEPARATORS = CharMatcher.anyOf(",;|\uFF0C\uFF1B\uFF5C\u3001")
            .or(CharMatcher.javaIsoControl().and(CharMatcher.isNot('\t')));
    private static final Pattern SPACED_SEPARATOR = Pattern.compile(" [-/\\\\:+&>^~*=#\u00B7\u2022\u2013\u2014]++ ");
    private static final CharMatcher BRACKETS_AND_QUOTES = CharMatcher.anyOf("[]{}()<>'\"");

    private static final ImmutableSet<String> SQL_NULLS = ImmutableSet.of("NULL", "null");
    private static final ImmutableSet<String> PYTHON_NULLS = ImmutableSet.of("None", "nan", "<NA>");
    private static final ImmutableSet<String> LITERAL_NULLS = ImmutableSet.<String>builder()
            .addAll(SQL_NULLS)
            .addAll(PYTHON_NULLS)
            .add("NaN")
            .build();

    private final InputOptions.Values options;
    private final boolean hasStringElements;
    private final Splitter splitter;
    private final Splitter bracketedSplitter;
    private final CharMatcher quotedSeparators;

    public ListParser(InputOptions.Values options, boolean hasStringElements) {
        this.options = options;
        this.hasStringElements = hasStringElements;
        this.splitter = createSplitter(options, " \t");
        // NumPy separates numbers by spaces, but quotes strings.
        this.bracketedSplitter = createSplitter(options, hasStringElements ? "," : ", \t\r\n");
        this.quotedSeparators = CharMatcher.anyOf("," + Objects.toString(options.listSeparator(), ""));
    }

    /** Returns the elements, in which a null is the empty string. {@code elements} is the result of {@link RecordReader#getElements}. */
    public List<String> parseList(String value, @Nullable List<String> elements) {
        return elements != null ? elements : splitText(value).elements();
    }

    /** Parses one element, and names it in an error. */
    public static long parseElement(String text, ToLongFunction<String> parser) {
        try {
            return parser.applyAsLong(text);
        } catch (IllegalArgumentException error) {
            throw new IllegalArgumentException(
                    "has the element %s, which %s".formatted(ErrorMessages.quoteValue(text), error.getMessage()),
                    error);
        }
    }

    /** Tests whether the user has left it open which characters belong to the IDs. */
    boolean assumesSeparator() {
        return options.listSeparator() == null && !options.verbatimIds();
    }

    /** Tests whether {@code value} has no Python null with {@code verbatimIds}. */
    boolean keepsPythonNullsVerbatim(String value) {
        var verbatim = new InputOptions.Values(options.nullTexts(), options.listSeparator(), true);
        try {
            return !new ListParser(verbatim, hasStringElements).splitText(value).omitsPythonNull();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    /** Replaces each scalar such as np.int64(1) by its value. */
    static String unwrapNumPyScalars(String text) {
        return text.contains("np.") ? NUMPY_SCALAR.matcher(text).replaceAll("$1$2") : text;
    }

    static boolean isRVector(String value) {
        return value.stripLeading().startsWith("c(");
    }

    TextList splitText(String value) {
        checkArgument(!value.equals(RecordReader.NESTED_VALUE), "is not a list of numbers or strings");
        String text = value.strip();
        String content = findBracketedContent(text);
        if (content != null) {
            return splitBracketedContent(content, selectUnquotedNullMarkers(text, content));
        }
        if (assumesSeparator()) {
            checkArgument(
                    BRACKETS_AND_QUOTES.matchesNoneOf(text)
                            || !OTHER_NOTATION.matcher(text).matches(),
                    "%s; pass --verbatim-ids if the IDs contain its brackets or quotes",
                    UNKNOWN_NOTATION);
            checkSeparator(
                    OTHER_SEPARATORS.matchesNoneOf(text)
                            && !SPACED_SEPARATOR.matcher(text).find(),
                    "spaces");
        }
        return new TextList(splitter.splitToStream(text).map(this::resolveNull).toList(), false, false, false, false);
    }

    private @Nullable String findBracketedContent(String text) {
        if ((text.startsWith("[") && text.endsWith("]")) || (text.startsWith("{") && text.endsWith("}"))) {
            return text.substring(1, text.length() - 1);
        }
        if (!text.endsWith(")")) {
            return null;
        }
        if (text.startsWith("(")) {
            return !hasStringElements || STRING_TUPLE.matcher(text).matches()
                    ? text.substring(1, text.length() - 1)
                    : null;
        }
        Matcher call = CONSTRUCTOR.matcher(text);
        if (!call.matches()) {
            return null;
        }
        String arguments = Objects.toString(call.group(1), "");
        return arguments.endsWith(")")
                ? arguments
                : Objects.requireNonNullElse(findBracketedContent(arguments), arguments);
    }

    private TextList splitBracketedContent(String source, ImmutableSet<String> unquotedNullMarkers) {
        String content = unwrapNumPyScalars(source);
        if ((content.indexOf('\'') >= 0 || content.indexOf('"') >= 0)
                && QUOTED_ELEMENT_START.matcher(content).find()) {
            var unquotedElements = new ArrayList<String>();
            List<String> elements = QuotedListTokenizer.splitElements(content, quotedSeparators, element -> {
                unquotedElements.add(element);
                return resolveUnquotedElement(element, unquotedNullMarkers);
            });
            return createBracketedList(elements, true, unquotedElements, unquotedNullMarkers);
        }
        List<String> elements = bracketedSplitter.splitToList(content);
        if (assumesSeparator() && hasStringElements && elements.size() == 1) {
            checkSeparator(OTHER_SEPARATORS.matchesNoneOf(elements.getFirst()), "commas");
        }
        ImmutableSet<String> nullMarkers = selectNullMarkers(elements);
        return createBracketedList(
                elements.stream()
                        .map(element -> resolveUnquotedElement(element, nullMarkers))
                        .toList(),
                false,
                elements,
                nullMarkers);
    }

    private TextList createBracketedList(
            List<String> elements, boolean hasQuotes, List<String> unquotedElements, ImmutableSet<String> nullMarkers) {
        boolean omitsPythonNull = false;
        boolean hasUnquotedWord = false;
        for (String element : unquotedElements) {
            if (!hasStringElements || options.nullTexts().contains(element)) {
                continue;
            }
            if (nullMarkers.contains(element)) {
                omitsPythonNull |= element.equals("NaN") || hasOnlyPythonNulls(element);
            } else {
                hasUnquotedWord |= element.chars().anyMatch(Character::isLetter);
            }
        }
        return new TextList(elements, true, hasQuotes, omitsPythonNull, hasUnquotedWord);
    }

    /** Returns the nulls beside quoted elements. SQL quotes only some strings, so there NA can be an ID. */
    private ImmutableSet<String> selectUnquotedNullMarkers(String listText, String content) {
        if (!hasStringElements || isRVector(listText)) {
            return IdParser.NULL_MARKERS;
        }
        boolean isSql = (listText.startsWith("{") && listText.indexOf('"') >= 0)
                || (options.verbatimIds() && listText.startsWith("[") && hasOnlySqlQuotes(content));
        return isSql ? SQL_NULLS : LITERAL_NULLS;
    }

    /** Tests whether a list has quoted elements, and DuckDB would have quoted each of them in that way. */
    private boolean hasOnlySqlQuotes(String content) {
        return !content.contains("np.str_(")
                && QUOTED_ELEMENT_START.matcher(content).find()
                && !DOUBLE_QUOTED_ELEMENT_START.matcher(content).find()
                && QuotedListTokenizer.splitElements(content, quotedSeparators, _ -> "").stream()
                        .allMatch(SQL_QUOTED_STRING.asMatchPredicate());
    }

    /** A list without quotes is from SQL, in which None is a string, unless it has no other element. */
    private ImmutableSet<String> selectNullMarkers(List<String> elements) {
        if (!hasStringElements) {
            return IdParser.NULL_MARKERS;
        }
        if (options.verbatimIds()) {
            return ImmutableSet.of();
        }
        return elements.stream().allMatch(ListParser::hasOnlyPythonNulls) ? ImmutableSet.copyOf(elements) : SQL_NULLS;
    }

    private static boolean hasOnlyPythonNulls(String text) {
        return Splitter.on(' ').splitToStream(text).allMatch(PYTHON_NULLS::contains);
    }

    private String resolveUnquotedElement(String element, ImmutableSet<String> nullMarkers) {
        if (nullMarkers.contains(element)) {
            return "";
        }
        checkArgument(
                !hasStringElements
                        || options.verbatimIds()
                        || !MALFORMED_ELEMENT.matcher(element).matches(),
                UNKNOWN_NOTATION);
        return resolveNull(element);
    }

    private String resolveNull(String element) {
        return options.nullTexts().contains(element) ? "" : element;
    }

    private static void checkSeparator(boolean isExpected, String expectedSeparators) {
        checkArgument(
                isExpected,
                "is not separated by %s; name its separator with --list-separator, or pass --verbatim-ids if the IDs contain it",
                expectedSeparators);
    }

    private static Splitter createSplitter(InputOptions.Values options, String defaultSeparators) {
        return Splitter.on(CharMatcher.anyOf(Objects.toString(options.listSeparator(), defaultSeparators)))
                .trimResults()
                .omitEmptyStrings();
    }
}
