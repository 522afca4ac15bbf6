package dev.tuvalu.storage.bookkeeper;

import com.google.common.primitives.Bytes;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.storage.common.ClusterKey;
import dev.tuvalu.storage.common.PendingHandshakes;
import dev.tuvalu.storage.common.PrivateFields;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.internal.ThreadExecutorMap;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.auth.AuthCallbacks.GenericCallback;
import org.apache.bookkeeper.auth.AuthToken;
import org.apache.bookkeeper.auth.BookieAuthProvider;
import org.apache.bookkeeper.auth.ClientAuthProvider;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieConnectionPeer;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.ClientConnectionPeer;
import org.apache.bookkeeper.proto.OperationType;
import org.apache.bookkeeper.proto.Request;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mutual challenge-response authentication of bookie connections. With TLS it runs inside the encrypted connection.
 *
 * <ol>
 *   <li>The client sends a nonce, and the bookie responds with a nonce.
 *   <li>The client sends its HMAC of both nonces; the bookie verifies it and responds with its own HMAC.
 * </ol>
 *
 * <p>The key includes BookKeeper's instance ID, so a writer of a deleted cluster cannot append to a new bookie that has
 * the same address and secret. The bookie's HMAC also covers its ID, so a client with the cached address of a replaced bookie
 * does not take the replacement's "no such entry" for the response of the former one.
 *
 * <p>BookKeeper's client accepts a bookie that responds "authentication disabled", without telling its provider. That
 * is right only for external bookies.
 *
 * <p>BookKeeper instantiates the two factories by reflection.
 */
public final class BookieAuthentication {
    public static final String SECRET_FILE_PROPERTY = "tuvaluSecretFile";
    public static final String INSTANCE_ID_PROPERTY = "tuvaluInstanceId";
    static final String ALLOWS_OPEN_BOOKIES_PROPERTY = "tuvaluAllowsOpenBookies";

    /**
     * A bookie closes the connection of a client with another name, which keeps out the releases from before rolling upgrades.
     * BookKeeper permits one name per process, so it stays constant from here on, and the cluster version governs bookies too.
     */
    static final String PLUGIN_NAME = "tuvalu-hmac-v2";

    private static final Logger LOGGER = LoggerFactory.getLogger(BookieAuthentication.class);
    private static final String CLIENT_PURPOSE = "bookie-client";
    private static final String SERVER_PURPOSE = "bookie-server/";
    private static final int NONCE_BYTES = 16;
    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);
    private static final SecureRandom RANDOM = new SecureRandom();

    private BookieAuthentication() {}

    @SuppressWarnings("NullAway.Init") // BookKeeper calls init first.
    abstract static class KeyedFactory {
        ClusterKey key;
        boolean usesTls;
        boolean allowsOpenBookies;

        void loadSettings(AbstractConfiguration<?> configuration) {
            key = new ClusterKey(SecretFiles.readSecret(Path.of(configuration.getString(SECRET_FILE_PROPERTY)))
                    + configuration.getString(INSTANCE_ID_PROPERTY, ""));
            usesTls = configuration.getTLSProviderFactoryClass() != null;
            allowsOpenBookies = configuration.getBoolean(ALLOWS_OPEN_BOOKIES_PROPERTY, false);
        }

        public String getPluginName() {
            return PLUGIN_NAME;
        }
    }

    public static final class ServerFactory extends KeyedFactory implements BookieAuthProvider.Factory {
        private final PendingHandshakes<Channel> handshakes = new PendingHandshakes<>(channel -> {
            var _ = channel.close();
        });

        private String bookieId = "";

        @Override
        public void init(ServerConfiguration configuration) {
            bookieId = configuration.getBookieId();
            loadSettings(configuration);
        }

        @Override
        public BookieAuthProvider newProvider(BookieConnectionPeer peer, GenericCallback<Void> completion) {
            var handshake = new ServerHandshake(peer, completion);
            // The peer learns its channel later in this event, and the channel is first read in a later one.
            ThreadExecutorMap.currentExecutor().execute(handshake::limitConnection);
            return handshake;
        }

        private final class ServerHandshake implements BookieAuthProvider {
            private final BookieConnectionPeer peer;
            private final GenericCallback<Void> completion;
            private Runnable removeLimits = () -> {};
            private byte @Nullable [] nonces;

            ServerHandshake(BookieConnectionPeer peer, GenericCallback<Void> completion) {
                this.peer = peer;
                this.completion = completion;
            }

            void limitConnection() {
                Object contextHandler = PrivateFields.readField(peer, "this$1", Object.class);
                Channel channel = PrivateFields.readField(contextHandler, "channel", Channel.class);
                if (channel == null || !channel.isActive()) {
                    return;
                }
                var decoder = new HandshakeFrameDecoder();
                channel.pipeline().addBefore("lengthbaseddecoder", null, decoder);
                handshakes.addConnection(channel);
                var _ = channel.closeFuture().addListener(_ -> handshakes.removeConnection(channel));
                removeLimits = () -> {
                    handshakes.removeConnection(channel);
                    channel.pipeline().remove(decoder);
                };
            }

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
                    removeLimits.run();
                    completion.operationComplete(Code.OK, null);
                    response.operationComplete(Code.OK, createProof(key, SERVER_PURPOSE + bookieId, nonces));
                } else {
                    response.operationComplete(Code.UnauthorizedAccessException, AuthToken.NULL);
                }
            }
        }
    }

    public static final class ClientFactory extends KeyedFactory implements ClientAuthProvider.Factory {
        @Override
        public void init(ClientConfiguration configuration) {
            loadSettings(configuration);
        }

        @Override
        public ClientAuthProvider newProvider(ClientConnectionPeer peer, GenericCallback<Void> completion) {
            var handshake = new ClientHandshake(this, peer, completion);
            ChannelHandlerContext context = PrivateFields.readField(completion, "ctx", ChannelHandlerContext.class);
            context.pipeline().addBefore(context.name(), null, handshake);
            return handshake;
        }
    }

    /** Also the handler that sees what BookKeeper's authentication handler writes. */
    private static final class ClientHandshake extends ChannelOutboundHandlerAdapter implements ClientAuthProvider {
        private final KeyedFactory settings;
        private final ClientConnectionPeer peer;
        private final GenericCallback<Void> completion;
        private final byte[] clientNonce = generateNonce();
        private Runnable sendNonce = () -> {};
        private byte @Nullable [] nonces;
        private boolean finished;

        ClientHandshake(KeyedFactory settings, ClientConnectionPeer peer, GenericCallback<Void> completion) {
            this.settings = settings;
            this.peer = peer;
            this.completion = completion;
        }

        @Override
        public void init(GenericCallback<AuthToken> request) {
            sendNonce = () -> request.operationComplete(Code.OK, AuthToken.wrap(clientNonce));
            if (!settings.usesTls) {
                sendNonce.run();
            }
        }

        /** Requests wait for the handshake in an unbounded queue, and a paused bookie still accepts connections. */
        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            Runnable checkCompletion = () -> {
                if (!finished && context.channel().isActive()) {
                    peer.disconnect();
                }
            };
            var _ = context.executor().schedule(checkCompletion, HANDSHAKE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        }

        @Override
        public void onProtocolUpgrade() {
            sendNonce.run();
        }

        @Override
        public void process(AuthToken response, GenericCallback<AuthToken> request) {
            if (nonces == null) {
                nonces = Bytes.concat(clientNonce, response.getData());
                request.operationComplete(Code.OK, createProof(settings.key, CLIENT_PURPOSE, nonces));
                return;
            }
            Object channelClient = PrivateFields.readField(peer, "this$0", Object.class);
            BookieId expectedId = PrivateFields.readField(channelClient, "bookieId", BookieId.class);
            finished = isValidProof(response, settings.key, SERVER_PURPOSE + expectedId.getId(), nonces);
            if (finished) {
                completion.operationComplete(Code.OK, null);
            } else {
                // A failed authentication would end a ledger's writer, whereas an unreachable bookie is replaced.
                LOGGER.warn(
                        "The bookie at {} does not prove the cluster secret and the ID {}",
                        peer.getRemoteAddr(),
                        expectedId);
                peer.disconnect();
            }
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            if (isHandshakeMessage(message)) {
                var _ = context.write(message, promise);
            } else if (finished || settings.allowsOpenBookies) {
                finished = true;
                var _ = context.write(message, promise);
                context.pipeline().remove(this);
            } else {
                String reason = "The bookie at %s does not prove the cluster secret".formatted(peer.getRemoteAddr());
                LOGGER.error(reason);
                ReferenceCountUtil.release(message);
                promise.tryFailure(new IOException(reason));
                var _ = context.close();
            }
        }

        private static boolean isHandshakeMessage(Object message) {
            return message instanceof BookieProtocol.AuthRequest
                    || (message instanceof Request request
                            && (request.getHeader().getOperation() == OperationType.AUTH
                                    || request.getHeader().getOperation() == OperationType.START_TLS));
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
