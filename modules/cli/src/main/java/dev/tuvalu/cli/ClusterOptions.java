package dev.tuvalu.cli;

import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.LocalCluster;
import dev.tuvalu.core.security.ApiTokenFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a running cluster: a local one by its directory, or any by the URL of one of its nodes. */
public final class ClusterOptions {
    @Option(names = "--dir", paramLabel = "D", description = "The directory of a cluster started by \"tuvalu up\".")
    private @Nullable Path directory;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            description = "The URL of an ingest node, trainer or replica; repeatable. Replaces --dir.")
    private List<String> urls = new ArrayList<>();

    @Option(names = "--api-token-file", paramLabel = "FILE", description = "Holds the API token; required with --url.")
    private @Nullable Path apiTokenFile;

    @Option(
            names = "--ca-certificate",
            paramLabel = "FILE",
            description = "PEM certificates to trust for https URLs, instead of the JDK's.")
    private @Nullable Path caCertificateFile;

    /** Returns whether {@code --dir} or {@code --url} was given. */
    public boolean isSpecified() {
        return directory != null || !urls.isEmpty();
    }

    /** Returns the cluster that {@code --dir} names, or nothing when {@code --url} selects the cluster. */
    public Optional<LocalCluster> findLocalCluster() throws IOException {
        if ((directory == null) == urls.isEmpty()) {
            throw new IllegalArgumentException("Expected exactly one of --dir and --url");
        }
        return directory == null ? Optional.empty() : Optional.of(LocalCluster.openCluster(directory));
    }

    public ClusterEndpoint resolveEndpoint() throws IOException {
        Optional<LocalCluster> localCluster = findLocalCluster();
        if (localCluster.isPresent()) {
            localCluster.get().checkIsRunning();
            return localCluster.get().getEndpoint();
        }
        if (apiTokenFile == null) {
            throw new IllegalArgumentException("--url requires --api-token-file");
        }
        return new ClusterEndpoint(
                List.copyOf(urls),
                ApiTokenFile.readFirstToken(apiTokenFile),
                caCertificateFile == null ? null : loadTrustManagers(caCertificateFile));
    }

    private static TrustManagerFactory loadTrustManagers(Path certificateFile) throws IOException {
        try (InputStream input = Files.newInputStream(certificateFile)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                store.setCertificateEntry("certificate-" + store.size(), certificate);
            }
            var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            return factory;
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(
                    "--ca-certificate is %s; expected PEM certificates (%s)".formatted(certificateFile, e.getMessage()),
                    e);
        }
    }
}
