package dev.tuvalu.storage;

import com.google.common.primitives.Bytes;
import dev.tuvalu.core.security.SecretFiles;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.auth.AuthCallbacks.GenericCallback;
import org.apache.bookkeeper.auth.AuthToken;
import org.apache.bookkeeper.auth.BookieAuthProvider;
import org.apache.bookkeeper.auth.ClientAuthProvider;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieConnectionPeer;
import org.apache.bookkeeper.proto.ClientConnectionPeer;
import org.jspecify.annotations.Nullable;

/**
 * Mutual challenge-response authentication of bookie connections. With TLS it runs inside the encrypted connection.
 *
 * <ol>
 *   <li>The client sends a nonce, and the bookie answers with a nonce.
 *   <li>The client sends its HMAC of both nonces; the bookie verifies it and answers with its own HMAC.
 * </ol>
 *
 * <p>The key includes BookKeeper's instance ID, so a writer of a deleted cluster cannot append to a new bookie that has
 * the same address and secret.
 *
 * <p>BookKeeper instantiates the two factories by reflection.
 */
final class BookieAuthentication {
    static final String SECRET_FILE_PROPERTY = "tuvaluSecretFile";
    static final String INSTANCE_ID_PROPERTY = "tuvaluInstanceId";

    private static final String PLUGIN_NAME = "tuvalu-hmac-v1";
    private static final String CLIENT_PURPOSE = "bookie-client";
    private static final String SERVER_PURPOSE = "bookie-server";
    private static final int NONCE_BYTES = 16;
    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);
    private static final SecureRandom RANDOM = new SecureRandom();

    private BookieAuthentication() {}

    @SuppressWarnings("NullAway.Init") // BookKeeper calls init first.
    abstract static class KeyedFactory {
        ClusterKey key;
        boolean usesTls;

        void loadSettings(AbstractConfiguration<?> configuration) {
            key = new ClusterKey(SecretFiles.readSecret(Path.of(configuration.getString(SECRET_FILE_PROPERTY)))
                    + configuration.getString(INSTANCE_ID_PROPERTY, ""));
            usesTls = configuration.getTLSProviderFactoryClass() != null;
        }

        public String getPluginName() {
            return PLUGIN_NAME;
        }
    }

    public static final class ServerFactory extends KeyedFactory implements BookieAuthProvider.Factory {
        @Override
        public void init(ServerConfiguration configuration) {
            loadSettings(configuration);
        }

        @Override
        public BookieAuthProvider newProvider(BookieConnectionPeer peer, GenericCallback<Void> completion) {
            return new BookieAuthProvider() {
                private byte @Nullable [] nonces;

                @Override
                public void process(AuthToken request, GenericCallback<AuthToken> response) {
                    // A bookie with TLS still accepts a connection that never upgrades to it.
                    if (usesTls && !peer.isSecure()) {
                        response.operationComplete(Code.UnauthorizedAccessException, AuthToken.NULL);
                    } else if (nonces == null) {
                        byte[] serverNonce = generateNonce();
                        nonces = Bytes.concat(request.getData(), serverNonce);
                        response.operationComplete(Code.OK, AuthToken.wrap(serverNonce));
                    } else if (isValidProof(request, key, CLIENT_PURPOSE, nonces)) {
                        completion.operationComplete(Code.OK, null);
                        response.operationComplete(Code.OK, createProof(key, SERVER_PURPOSE, nonces));
                    } else {
                        response.operationComplete(Code.UnauthorizedAccessException, AuthToken.NULL);
                    }
                }
            };
        }
    }

    public static final class ClientFactory extends KeyedFactory implements ClientAuthProvider.Factory {
        @Override
        public void init(ClientConfiguration configuration) {
            loadSettings(configuration);
        }

        @Override
        public ClientAuthProvider newProvider(ClientConnectionPeer peer, GenericCallback<Void> completion) {
            return new ClientHandshake(key, usesTls, peer, completion);
        }
    }

    private static final class ClientHandshake implements ClientAuthProvider {
        private final ClusterKey key;
        private final boolean usesTls;
        private final ClientConnectionPeer peer;
        private final GenericCallback<Void> completion;
        private final byte[] clientNonce = generateNonce();
        private Runnable sendNonce = () -> {};
        private byte @Nullable [] nonces;
        private volatile boolean finished;

        ClientHandshake(ClusterKey key, boolean usesTls, ClientConnectionPeer peer, GenericCallback<Void> completion) {
            this.key = key;
            this.usesTls = usesTls;
            this.peer = peer;
            this.completion = completion;
        }

        @Override
        public void init(GenericCallback<AuthToken> request) {
            sendNonce = () -> request.operationComplete(Code.OK, AuthToken.wrap(clientNonce));
            if (!usesTls) {
                sendNonce.run();
            }
            // Requests wait for the handshake in an unbounded queue, and a paused bookie still accepts connections.
            CompletableFuture.delayedExecutor(HANDSHAKE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(() -> {
                        if (!finished) {
                            peer.disconnect();
                        }
                    });
        }

        @Override
        public void onProtocolUpgrade() {
            sendNonce.run();
        }

        @Override
        public void process(AuthToken response, GenericCallback<AuthToken> request) {
            if (nonces == null) {
                nonces = Bytes.concat(clientNonce, response.getData());
                request.operationComplete(Code.OK, createProof(key, CLIENT_PURPOSE, nonces));
            } else {
                finished = isValidProof(response, key, SERVER_PURPOSE, nonces);
                completion.operationComplete(finished ? Code.OK : Code.UnauthorizedAccessException, null);
            }
        }

        @Override
        public void close() {
            finished = true;
        }
    }

    private static byte[] generateNonce() {
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        return nonce;
    }

    private static AuthToken createProof(ClusterKey key, String purpose, byte[] nonces) {
        return AuthToken.wrap(key.sign(purpose, nonces).asBytes());
    }

    private static boolean isValidProof(AuthToken proof, ClusterKey key, String purpose, byte[] nonces) {
        return MessageDigest.isEqual(
                proof.getData(), createProof(key, purpose, nonces).getData());
    }
}
