package dev.tuvalu.core.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Creates and reads files that other users of the machine must not read. */
public final class SecretFiles {
    public static final int MIN_SECRET_CHARACTERS = 16;
    private static final int GENERATED_SECRET_BYTES = 32;

    private SecretFiles() {}

    /** Returns the secret in {@code file}, after generating a random one if the file does not exist. */
    public static String createSecretIfAbsent(Path file) {
        if (!Files.exists(file)) {
            byte[] secret = new byte[GENERATED_SECRET_BYTES];
            new SecureRandom().nextBytes(secret);
            writePrivateFile(file, HexFormat.of().formatHex(secret) + "\n");
        }
        return readSecret(file);
    }

    /** Reads a secret from a private file, without surrounding whitespace. */
    public static String readSecret(Path file) {
        String secret = readPrivateFile(file);
        if (secret.length() < MIN_SECRET_CHARACTERS) {
            throw new IllegalArgumentException("The secret in %s has %d characters; the minimum is %d"
                    .formatted(file, secret.length(), MIN_SECRET_CHARACTERS));
        }
        return secret;
    }

    /** Atomically replaces {@code file} with a synced file that only its owner can read. */
    public static void writePrivateFile(Path file, String content) {
        try {
            Path temporary = createPrivateSibling(file);
            Files.writeString(temporary, content, UTF_8, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write the private file " + file, e);
        }
    }

    /** Creates an empty temporary file that only its owner can read, and that can be moved to {@code file} atomically. */
    public static Path createPrivateSibling(Path file) throws IOException {
        Path target = file.toAbsolutePath();
        return Files.createTempFile(
                Files.createDirectories(target.getParent()),
                target.getFileName() + ".",
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    /** Fails when users other than the owner and its group have any access to {@code file}. */
    public static void requirePrivate(Path file) {
        String permissions;
        try {
            permissions = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
        } catch (IOException e) {
            throw createReadFailure(file, e);
        }
        if (!permissions.endsWith("---")) {
            throw new IllegalArgumentException("%s has permissions %s, which give every user access; run: chmod 600 %s"
                    .formatted(file, permissions, file));
        }
    }

    static String readPrivateFile(Path file) {
        requirePrivate(file);
        return readText(file).strip();
    }

    static String readText(Path file) {
        try {
            return new String(Files.readAllBytes(file), UTF_8);
        } catch (IOException e) {
            throw createReadFailure(file, e);
        }
    }

    private static UncheckedIOException createReadFailure(Path file, IOException cause) {
        return new UncheckedIOException(
                "Cannot read the private file %s (%s)"
                        .formatted(file, cause.getClass().getSimpleName()),
                cause);
    }
}
