package dev.tuvalu.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.HashFunction;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Future;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Proves to each end of a connection that the other knows the cluster secret, then replaces itself with the {@link
 * Connection}. Its messages have fixed sizes, so an unauthenticated peer cannot make this node allocate a frame.
 *
 * <pre>
 * client to server  greeting: "TUVA", int32 protocol version, uint8 selector, 32 random bytes
 * server to client  greeting, with the client's traffic class
 * client to server  HMAC-SHA256(secret, "client" + client's greeting + server's greeting)
 * server to client  HMAC-SHA256(secret, "server" + client's greeting + server's greeting), or zeros as a refusal
 * </pre>
 *
 * The selector is the index into TRAFFIC_CLASSES, plus their number times one less than the highest cluster version of the
 * client's release. A server that supports only version 1 uses the remainder. The server proves itself last, so that an unauthenticated client obtains nothing to test guesses of the secret
 * against.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The void promise reports a failed write to the pipeline.
final class Handshake extends ByteToMessageDecoder {
    static final int MAGIC = 0x54555641;

    /**
     * The version of this handshake and of the frames. It stays constant from here on, because nodes of consecutive releases
     * must connect during an upgrade. The cluster version decides which messages they send.
     */
    static final int PROTOCOL_VERSION = 6;

    static final int NONCE_BYTES = 32;
    static final int GREETING_BYTES = Integer.BYTES + Integer.BYTES + Byte.BYTES + NONCE_BYTES;
    static final int PROOF_BYTES = 32;

    /** Long, because a JVM that has just started on a busy machine needs seconds for its first TLS handshake. */
    private static final long TIMEOUT_SECONDS = 10;

    private static final ImmutableList<TrafficClass> TRAFFIC_CLASSES =
            ImmutableList.of(TrafficClass.CONTROL, TrafficClass.STREAM, TrafficClass.BULK);
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Creates the handler of an authenticated connection, whose client supports no cluster version above {@code clientMaxVersion}. */
    interface ConnectionFactory {
        ChannelHandler createConnection(TrafficClass trafficClass, int clientMaxVersion);
    }

    private final HashFunction hmac;
    private final boolean client;
    private final ConnectionFactory connectionFactory;
    private TrafficClass trafficClass;
    private int clientMaxVersion;
    private byte[] ownGreeting = new byte[0];
    private byte[] peerGreeting = new byte[0];
    private @Nullable Future<?> timer;

    private Handshake(
            HashFunction hmac,
            boolean client,
            TrafficClass trafficClass,
            int clientMaxVersion,
            ConnectionFactory connectionFactory) {
        this.clientMaxVersion = clientMaxVersion;
        this.hmac = hmac;
        this.client = client;
        this.trafficClass = trafficClass;
        this.connectionFactory = connectionFactory;
    }

    static Handshake createForClient(
            HashFunction hmac, TrafficClass trafficClass, int maxVersion, ClientConnection connection) {
        return new Handshake(hmac, true, trafficClass, maxVersion, (_, _) -> connection);
    }

    static Handshake createForServer(HashFunction hmac, ConnectionFactory connectionFactory) {
        return new Handshake(hmac, false, TrafficClass.CONTROL, 1, connectionFactory);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        timer = context.executor()
                .schedule(
                        () -> context.fireExceptionCaught(
                                new SocketTimeoutException("no handshake within %d s".formatted(TIMEOUT_SECONDS))),
                        TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
        if (client) {
            sendGreeting(context);
        }
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        if (timer != null) {
            timer.cancel(false);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws ProtocolException {
        if (!context.channel().isActive()) {
            input.skipBytes(input.readableBytes());
        } else if (peerGreeting.length == 0) {
            if (input.readableBytes() >= GREETING_BYTES) {
                handleGreeting(context, input.readSlice(GREETING_BYTES));
            }
        } else if (input.readableBytes() >= PROOF_BYTES) {
            handleProof(context, ByteBufUtil.getBytes(input.readSlice(PROOF_BYTES)));
        }
    }

    private void handleGreeting(ChannelHandlerContext context, ByteBuf greeting) throws ProtocolException {
        byte[] greetingBytes = ByteBufUtil.getBytes(greeting);
        if (greeting.readInt() != MAGIC) {
            throw new ProtocolException("the peer is not a Tuvalu node, or its security.tls.enabled differs");
        }
        int version = greeting.readInt();
        int selector = greeting.readUnsignedByte();
        if (!client) {
            // The response precedes the version check, so that the client can report both versions too.
            trafficClass = TRAFFIC_CLASSES.get(selector % TRAFFIC_CLASSES.size());
            clientMaxVersion = 1 + selector / TRAFFIC_CLASSES.size();
            sendGreeting(context);
        }
        if (version != PROTOCOL_VERSION) {
            throw new ProtocolException(
                    ("the peer's protocol version is %d; expected %d. It runs another release of Tuvalu, and the"
                                    + " upgrade between these two needs a stop of all nodes")
                            .formatted(version, PROTOCOL_VERSION));
        }
        peerGreeting = greetingBytes;
        if (client) {
            sendBytes(context, computeProof(true));
        }
    }

    private void handleProof(ChannelHandlerContext context, byte[] proof) throws ProtocolException {
        boolean valid = MessageDigest.isEqual(proof, computeProof(!client));
        if (!client) {
            sendBytes(context, valid ? computeProof(false) : new byte[PROOF_BYTES]);
        }
        if (!valid) {
            throw new ProtocolException("the peer has a different cluster secret (security.secret_file)");
        }
        context.pipeline().replace(this, null, connectionFactory.createConnection(trafficClass, clientMaxVersion));
    }

    private void sendGreeting(ChannelHandlerContext context) {
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        ownGreeting = ByteBuffer.allocate(GREETING_BYTES)
                .putInt(MAGIC)
                .putInt(PROTOCOL_VERSION)
                .put((byte) (TRAFFIC_CLASSES.indexOf(trafficClass) + TRAFFIC_CLASSES.size() * (clientMaxVersion - 1)))
                .put(nonce)
                .array();
        sendBytes(context, ownGreeting);
    }

    private byte[] computeProof(boolean ofClient) {
        return hmac.newHasher()
                .putString(ofClient ? "client" : "server", US_ASCII)
                .putBytes(client ? ownGreeting : peerGreeting)
                .putBytes(client ? peerGreeting : ownGreeting)
                .hash()
                .asBytes();
    }

    private static void sendBytes(ChannelHandlerContext context, byte[] bytes) {
        context.writeAndFlush(Unpooled.wrappedBuffer(bytes), context.voidPromise());
    }
}
