package dev.tuvalu.snapshot.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.apache.commons.io.function.Uncheck;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.MultipartUpload;

/**
 * An unfinished snapshot in S3, which has no locks. The marker object holds the ID of the latest writer, which removes what earlier ones
 * have left. No object is ever overwritten, so two writers cannot mix their files.
 *
 * <p>A new writer sets the marker, and then looks for the checksum file. An earlier one writes that file, and then reads the marker.
 * One of them therefore fails, before the new one can have deleted a file of a snapshot that is reported as complete.
 */
final class S3Draft implements SnapshotStore.Draft {
    /** Keeps a prefix's other objects, and those of nested prefixes, from being taken for the files of an interrupted snapshot. */
    private static final Pattern OWN_FILE = Pattern.compile("spool-[^/]+|[a-z0-9-]+\\.(bin|conf|json|txtpb)");

    private final class S3Spool implements SnapshotStore.Spool {
        private final String name = "spool-%s-%d".formatted(writerId, spoolCount.getAndIncrement());
        private boolean exists;

        @Override
        public void writeContent(SnapshotStore.Content content) throws IOException {
            writeFile(name, content);
            exists = true;
        }

        @Override
        public InputStream openContent() throws IOException {
            return store.openFile(name);
        }

        @Override
        public void close() throws IOException {
            if (exists) {
                exists = false;
                deleteFile(name);
            }
        }
    }

    private final S3Store store;
    private final String writerId = UUID.randomUUID().toString();
    private final AtomicInteger spoolCount = new AtomicInteger();
    private final Thread shutdownHook = new Thread(this::removeFilesAtExit, "shutdown");
    private volatile boolean isInterrupted;
    private boolean isCommitted;

    private S3Draft(S3Store store) {
        this.store = store;
    }

    static S3Draft beginDraft(S3Store store) throws IOException {
        var draft = new S3Draft(store);
        List<String> names = draft.listFiles();
        boolean isUsed = names.contains(SnapshotStore.CHECKSUM_FILE)
                || !(names.isEmpty() || names.contains(SnapshotStore.PARTIAL_MARKER_FILE));
        if (!isUsed) {
            store.callService(
                    SnapshotStore.PARTIAL_MARKER_FILE,
                    client -> client.putObject(
                            request -> request.bucket(store.getBucket())
                                    .key(store.getKey(SnapshotStore.PARTIAL_MARKER_FILE)),
                            RequestBody.fromString(draft.writerId)));
        }
        if (isUsed || draft.listFiles().contains(SnapshotStore.CHECKSUM_FILE)) {
            throw new IOException(store + " is not empty; expected a new prefix for each snapshot");
        }
        draft.removeFiles();
        Runtime.getRuntime().addShutdownHook(draft.shutdownHook);
        return draft;
    }

    @Override
    public void writeFile(String name, SnapshotStore.Content content) throws IOException {
        checkNotInterrupted();
        try (var upload = new S3Upload(store, name)) {
            content.writeTo(upload);
            checkNotInterrupted();
            upload.finishUpload();
        }
    }

    @Override
    public SnapshotStore.Spool createSpool() {
        return new S3Spool();
    }

    @Override
    public SnapshotStore.Spool createLocalSpool() throws IOException {
        return new LocalSpool(
                Path.of(Objects.requireNonNullElse(System.getenv("TMPDIR"), System.getProperty("java.io.tmpdir"))));
    }

    @Override
    public synchronized void commitSnapshot(byte[] checksums) throws IOException {
        if (isLatestWriter()) {
            // The SDK repeats the creation of an upload whose response was lost, which leaves the first one open.
            abortUploads();
            writeFile(SnapshotStore.CHECKSUM_FILE, output -> output.write(checksums));
            if (isLatestWriter()) {
                deleteFile(SnapshotStore.PARTIAL_MARKER_FILE);
                isCommitted = true;
                return;
            }
            deleteFile(SnapshotStore.CHECKSUM_FILE);
        }
        throw new IOException("Another process is writing a snapshot to " + store);
    }

    @Override
    public void close() throws IOException {
        if (!isInterrupted) {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
            removeUncommittedFiles();
        }
    }

    private void checkNotInterrupted() throws IOException {
        if (isInterrupted) {
            throw new InterruptedIOException("The command was interrupted");
        }
    }

    /** Unfinished uploads are billed, and invisible in a listing of the objects. */
    private void removeFilesAtExit() {
        isInterrupted = true;
        Uncheck.run(this::removeUncommittedFiles);
    }

    private synchronized void removeUncommittedFiles() throws IOException {
        if (!isCommitted && isLatestWriter() && !listFiles().contains(SnapshotStore.CHECKSUM_FILE)) {
            removeFiles();
        }
    }

    private void removeFiles() throws IOException {
        abortUploads();
        for (String name : listFiles()) {
            if (OWN_FILE.matcher(name).matches()) {
                deleteFile(name);
            }
        }
    }

    private void abortUploads() throws IOException {
        List<MultipartUpload> uploads = store.callService(
                "",
                client -> client
                        .listMultipartUploadsPaginator(
                                request -> request.bucket(store.getBucket()).prefix(store.getKey("")))
                        .uploads()
                        .stream()
                        .toList());
        for (MultipartUpload upload : uploads) {
            if (OWN_FILE.matcher(getName(upload.key())).matches()) {
                S3Upload.abortUpload(store, getName(upload.key()), upload.uploadId());
            }
        }
    }

    private boolean isLatestWriter() throws IOException {
        try (InputStream marker = store.openFile(SnapshotStore.PARTIAL_MARKER_FILE)) {
            return new String(marker.readAllBytes(), UTF_8).equals(writerId);
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Omits nested prefixes, and the empty object with which some tools represent a directory. */
    private List<String> listFiles() throws IOException {
        return store.callService(
                "",
                client -> client
                        .listObjectsV2Paginator(request -> request.bucket(store.getBucket())
                                .prefix(store.getKey(""))
                                .delimiter("/"))
                        .contents()
                        .stream()
                        .map(object -> getName(object.key()))
                        .filter(name -> !name.isEmpty())
                        .toList());
    }

    private String getName(String key) {
        return key.substring(store.getKey("").length());
    }

    private void deleteFile(String name) throws IOException {
        store.callService(
                name,
                client -> client.deleteObject(
                        request -> request.bucket(store.getBucket()).key(store.getKey(name))));
    }
}
