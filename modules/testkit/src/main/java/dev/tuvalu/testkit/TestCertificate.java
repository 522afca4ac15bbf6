package dev.tuvalu.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tuvalu.core.security.SecretFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** A self-signed certificate for 127.0.0.1 and its key. All stores in one directory share a password. */
public record TestCertificate(Path keyStore, Path passwordFile, Path pemFile) {
    public static TestCertificate createCertificate(Path directory, String name) throws IOException {
        var certificate = new TestCertificate(
                directory.resolve(name + ".p12"), directory.resolve("password"), directory.resolve(name + ".pem"));
        Path keyStore = certificate.keyStore;
        SecretFiles.createSecretIfAbsent(certificate.passwordFile);
        certificate.runKeytool(
                keyStore, "-genkeypair", "-keyalg", "EC", "-dname", "CN=" + name, "-ext", "SAN=ip:127.0.0.1");
        certificate.runKeytool(keyStore, "-exportcert", "-rfc", "-file", certificate.pemFile.toString());
        Files.setPosixFilePermissions(keyStore, PosixFilePermissions.fromString("rw-------"));
        return certificate;
    }

    /** Adds the certificate to {@code store} as a trusted entry, and creates the store if it is absent. */
    public void addTrustedEntry(Path store) throws IOException {
        runKeytool(store, "-importcert", "-noprompt", "-alias", "trusted", "-file", pemFile.toString());
    }

    private void runKeytool(Path store, String... arguments) throws IOException {
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        var builder =
                new ProcessBuilder(keytool, "-keystore", store.toString(), "-storepass:file", passwordFile.toString());
        builder.command().addAll(List.of(arguments));
        Process process = builder.redirectErrorStream(true).start();
        String output = process.inputReader(UTF_8).readAllAsString();
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException("keytool %s failed: %s".formatted(arguments[0], output));
        }
    }
}
