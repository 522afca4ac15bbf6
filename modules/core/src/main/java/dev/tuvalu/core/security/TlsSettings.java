package dev.tuvalu.core.security;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Collections;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;

/**
 * The TLS material of a node. The factories suit both Netty's and gRPC's context builders.
 *
 * @param keyStore a private PKCS12 file with the node's key and certificate chain
 * @param trustStore a PKCS12 file with trusted-certificate entries; it may be the key store
 * @param passwordFile a private file with the password of both stores
 */
public record TlsSettings(Path keyStore, Path trustStore, Path passwordFile) {
    public static final String STORE_TYPE = "PKCS12";

    static TlsSettings fromConfig(Config config) {
        Path keyStore = getRequiredPath(config, "security.tls.key_store");
        return new TlsSettings(
                keyStore,
                SecuritySettings.getOptionalPath(config, "security.tls.trust_store")
                        .orElse(keyStore),
                getRequiredPath(config, "security.tls.password_file"));
    }

    public KeyManagerFactory createKeyManagerFactory() {
        SecretFiles.requirePrivate(keyStore);
        try {
            KeyManagerFactory factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            factory.init(loadStore(keyStore), readPassword().toCharArray());
            return factory;
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("Cannot load the key of security.tls.key_store=" + keyStore, e);
        }
    }

    public TrustManagerFactory createTrustManagerFactory() {
        try {
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(loadStore(trustStore));
            return factory;
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("Cannot load security.tls.trust_store=" + trustStore, e);
        }
    }

    /** ZooKeeper trusts only trusted-certificate entries, whereas the JDK's factory also trusts the certificate of a key. */
    public void requireTrustedCertificate() {
        try {
            KeyStore store = loadStore(trustStore);
            for (String alias : Collections.list(store.aliases())) {
                if (store.isCertificateEntry(alias)) {
                    return;
                }
            }
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("Cannot load security.tls.trust_store=" + trustStore, e);
        }
        throw new ConfigException.BadValue(
                "security.tls.trust_store",
                trustStore + " has no trusted-certificate entry. Add the certificate that signed the nodes'"
                        + " certificates with \"keytool -importcert\", or name a file that has it");
    }

    public String readPassword() {
        return SecretFiles.readPrivateFile(passwordFile);
    }

    private KeyStore loadStore(Path file) throws GeneralSecurityException {
        try {
            return KeyStore.getInstance(file.toFile(), readPassword().toCharArray());
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Cannot open %s with the password in %s: %s".formatted(file, passwordFile, e.getMessage()), e);
        }
    }

    private static Path getRequiredPath(Config config, String key) {
        return SecuritySettings.requirePath(SecuritySettings.getOptionalPath(config, key), key);
    }
}
