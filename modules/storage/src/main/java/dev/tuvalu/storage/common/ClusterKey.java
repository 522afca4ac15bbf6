package dev.tuvalu.storage.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;

/** Derives values from the cluster secret, so that the secret itself reaches neither a library nor the network. */
public final class ClusterKey {
    private final HashFunction hmac;

    public ClusterKey(String secret) {
        hmac = Hashing.hmacSha256(secret.getBytes(UTF_8));
    }

    /** Returns an HMAC of {@code message} that is valid only for {@code purpose}. */
    public HashCode sign(String purpose, byte[] message) {
        return hmac.newHasher()
                .putString(purpose, UTF_8)
                .putByte((byte) 0)
                .putBytes(message)
                .hash();
    }
}
