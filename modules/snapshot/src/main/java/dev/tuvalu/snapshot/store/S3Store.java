package dev.tuvalu.snapshot.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.file.NoSuchFileException;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A snapshot whose files are the objects directly below one prefix of a bucket. */
public final class S3Store implements SnapshotStore {
    public static final String SCHEME = "s3://";

    private static final Pattern LOCATION = Pattern.compile(SCHEME + "([^/]+)/*(.*?)/*");

    private final S3Client client;
    private final String bucket;

    /** Empty, or ends with a slash. */
    private final String prefix;

    /** Contacts no server. {@code location} is {@code s3://BUCKET/PREFIX}. */
    public S3Store(String location, S3Settings settings) {
        Matcher matcher = LOCATION.matcher(location);
        checkArgument(matcher.matches(), "The location is \"%s\"; expected s3://BUCKET/PREFIX", location);
        this.bucket = matcher.group(1);
        this.prefix = matcher.group(2).isEmpty() ? "" : matcher.group(2) + "/";
        this.client = settings.createClient();
    }

    @Override
    public InputStream openFile(String name) throws IOException {
        return new ResumingInputStream(offset -> callService(
                name,
                _ -> client.getObject(request -> request.bucket(bucket)
                        .key(getKey(name))
                        .range(offset == 0 ? null : "bytes=%d-".formatted(offset)))));
    }

    @Override
    public Draft beginSnapshot() throws IOException {
        return S3Draft.beginDraft(this);
    }

    @Override
    public void close() {
        client.close();
    }

    @Override
    public String toString() {
        return CharMatcher.is('/').trimTrailingFrom(SCHEME + bucket + "/" + prefix);
    }

    String getBucket() {
        return bucket;
    }

    String getKey(String name) {
        return prefix + name;
    }

    /** Converts the SDK's exceptions to ones that name the file. */
    <T> T callService(String name, Function<S3Client, T> call) throws IOException {
        try {
            return call.apply(client);
        } catch (NoSuchKeyException error) {
            throw (IOException) new NoSuchFileException(this + "/" + name).initCause(error);
        } catch (SdkException | UncheckedIOException error) {
            if (error instanceof S3Exception refusal && refusal.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED) {
                throw new IOException("Another process has written %s/%s".formatted(this, name), error);
            }
            throw new IOException("%s/%s: %s".formatted(this, name, error.getMessage()), error);
        }
    }
}
