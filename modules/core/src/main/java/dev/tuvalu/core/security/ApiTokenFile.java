package dev.tuvalu.core.security;

import com.google.common.base.CharMatcher;
import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The contents of an API token file. A line has a token and optionally its scope. A word that begins with {@code #}
 * starts a comment. No message quotes a line, because any word of it may be a secret.
 */
public final class ApiTokenFile {
    private static final Splitter WORD_SPLITTER =
            Splitter.on(CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'))).omitEmptyStrings();

    private final Path path;
    private final boolean isBlank;
    private final SequencedMap<String, TokenScope> scopesByToken = new LinkedHashMap<>();
    private final List<String> errors = new ArrayList<>();

    private ApiTokenFile(Path path, String content) {
        this.path = path;
        this.isBlank = content.isBlank();
        List<String> lines = content.lines().toList();
        for (int index = 0; index < lines.size(); index++) {
            parseLine(lines.get(index), index + 1);
        }
        if (scopesByToken.isEmpty()) {
            errors.add(path + " has no API token");
        }
    }

    /** Reads the file without validating it. */
    public static ApiTokenFile readFile(Path path) {
        return new ApiTokenFile(path, SecretFiles.readText(path));
    }

    /** Reads the token that commands use, which is the first of a valid file. */
    public static String readFirstToken(Path path) {
        ApiTokenFile file = readFile(path);
        file.validateFile();
        return file.scopesByToken.firstEntry().getKey();
    }

    /** Throws unless the file is private, has a token, and has no invalid line. */
    public void validateFile() {
        SecretFiles.requirePrivate(path);
        if (!errors.isEmpty()) {
            throw new IllegalArgumentException(errors.getFirst());
        }
    }

    public boolean isBlank() {
        return isBlank;
    }

    /** Returns the tokens of the valid lines. */
    public Map<String, TokenScope> getScopesByToken() {
        return Map.copyOf(scopesByToken);
    }

    private void parseLine(String line, int lineNumber) {
        List<String> words = WORD_SPLITTER
                .splitToStream(line)
                .takeWhile(word -> !word.startsWith("#"))
                .toList();
        if (words.isEmpty()) {
            return;
        }
        String token = words.getFirst();
        TokenScope scope = words.size() == 1
                ? TokenScope.ADMIN
                : Enums.getIfPresent(TokenScope.class, words.get(1).toUpperCase(Locale.ROOT))
                        .orNull();
        if (token.length() < SecretFiles.MIN_SECRET_CHARACTERS) {
            errors.add("The token in line %d of %s has %d characters; the minimum is %d"
                    .formatted(lineNumber, path, token.length(), SecretFiles.MIN_SECRET_CHARACTERS));
        } else if (scope == null || words.size() > 2) {
            errors.add("The token in line %d of %s has an unknown scope; expected read, write, admin or none"
                    .formatted(lineNumber, path));
        } else {
            scopesByToken.merge(token, scope, Comparators::min);
        }
    }
}
