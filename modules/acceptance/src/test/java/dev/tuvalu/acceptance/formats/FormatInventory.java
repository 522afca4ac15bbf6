package dev.tuvalu.acceptance.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.reflect.ClassPath;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.runtime.RpcMethod;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Describes everything in this build that nodes store or send to each other.
 *
 * <pre>
 * field:MESSAGE#NUMBER   the name and the type of a field of an internal message, or of one that those contain
 * enum:ENUM#NUMBER       the constant's name
 * call:NAME              the types of an RpcMethod
 * source:PATH            a hash of the code of a hand-written format, without its comments and its layout
 * library:NAME           the version of a library with formats of its own
 * </pre>
 */
final class FormatInventory {
    static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();

    /** Nothing that these modules encode reaches another node, except the files that docs/formats.md names. */
    private static final Set<String> EXCLUDED_MODULES = Set.of(
            "cli",
            "client",
            "dataset",
            "frontend",
            "loadgen",
            "microbenchmarks",
            "request",
            "simulation",
            "testkit",
            "workload");

    private static final Pattern CODEC_NAME = Pattern.compile("\\w*(Codec|Format|Encoder|Decoder|Columns)\\.java");
    private static final Pattern CODEC_CODE = Pattern.compile(
            "LITTLE_ENDIAN|ByteBuffer\\.(allocate|wrap)\\(|DataOutput|static final \\w+ (\\w*FORMAT_VERSION|VERSION|FORMAT|PLUGIN_NAME) =");
    private static final Pattern DOCUMENTED_SOURCE = Pattern.compile("\\(\\.\\./(modules/\\S+?\\.java)\\)");

    /** Keeps a string or a character literal as group 1. */
    private static final Pattern IGNORED_CODE = Pattern.compile(
            "(\"(?:\\\\.|[^\"\\\\\\n])*+\"|'(?:\\\\.|[^'\\\\])')|//[^\\n]*|/\\*(?s:.*?)\\*/|(?m:^import .*)|\\s");

    private static final Pattern LIBRARY_JAR =
            Pattern.compile("(bookkeeper-server|zookeeper|rocksdbjni)-(\\d[\\d.]*)\\.jar");

    private final SortedMap<String, String> entries = new TreeMap<>();
    private final Set<Descriptor> visitedMessages = new HashSet<>();

    private FormatInventory() {}

    static SortedMap<String, String> describeBuild() throws IOException, ReflectiveOperationException {
        var inventory = new FormatInventory();
        for (ClassPath.ClassInfo type :
                ClassPath.from(FormatInventory.class.getClassLoader()).getAllClasses()) {
            if (type.getName().startsWith("dev.tuvalu.")
                    && !type.getName().matches("dev\\.tuvalu\\.(acceptance|testkit)\\..*")) {
                inventory.addClass(type.load());
            }
        }
        // Event logs and pushes hold this message in a bytes field.
        inventory.addMessage(RowOperation.getDescriptor());
        inventory.addSources();
        LIBRARY_JAR
                .matcher(System.getProperty("java.class.path"))
                .results()
                .forEach(jar -> inventory.entries.put("library:" + jar.group(1), jar.group(2)));
        return inventory.entries;
    }

    static String getKey(FieldDescriptor field) {
        return "field:%s#%d".formatted(field.getContainingType().getFullName(), field.getNumber());
    }

    static String getKey(EnumValueDescriptor value) {
        return "enum:%s#%d".formatted(value.getType().getFullName(), value.getNumber());
    }

    static String hashSource(String source) {
        String code = IGNORED_CODE.matcher(source).replaceAll("$1");
        return Hashing.sha256().hashString(code, UTF_8).toString().substring(0, 16);
    }

    private void addClass(Class<?> type) throws ReflectiveOperationException, IOException {
        if (Message.class.isAssignableFrom(type) && !type.getName().startsWith("dev.tuvalu.api.")) {
            addMessage((Descriptor) type.getMethod("getDescriptor").invoke(null));
        }
        for (Field field : type.getDeclaredFields()) {
            if (field.getType() == RpcMethod.class && Modifier.isStatic(field.getModifiers())) {
                field.setAccessible(true);
                var method = (RpcMethod<?, ?>) field.get(null);
                entries.put(
                        "call:" + method.name(),
                        addParser(method.requestParser()) + " -> " + addParser(method.responseParser()));
            }
        }
    }

    private String addParser(Parser<?> parser) throws IOException {
        Descriptor message = ((Message) parser.parseFrom(ByteString.EMPTY)).getDescriptorForType();
        addMessage(message);
        return message.getFullName();
    }

    private void addMessage(Descriptor message) {
        if (!visitedMessages.add(message)) {
            return;
        }
        for (FieldDescriptor field : message.getFields()) {
            String type = field.getType().name().toLowerCase(Locale.ROOT);
            if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                addMessage(field.getMessageType());
                type = field.getMessageType().getFullName();
            } else if (field.getJavaType() == FieldDescriptor.JavaType.ENUM) {
                field.getEnumType().getValues().forEach(value -> entries.put(getKey(value), value.getName()));
                type = field.getEnumType().getFullName();
            }
            String label = field.isRepeated() ? "repeated " : field.getContainingOneof() == null ? "" : "optional ";
            entries.put(getKey(field), label + type + " " + field.getName());
        }
    }

    private void addSources() throws IOException {
        Set<Path> documentedFiles = DOCUMENTED_SOURCE
                .matcher(Files.readString(ROOT.resolve("docs/formats.md")))
                .results()
                .map(link -> ROOT.resolve(link.group(1)))
                .collect(Collectors.toSet());
        for (Path module : MoreFiles.listFiles(ROOT.resolve("modules"))) {
            boolean isIncluded = !EXCLUDED_MODULES.contains(module.getFileName().toString());
            for (Path file : MoreFiles.fileTraverser().breadthFirst(module.resolve("src/main/java"))) {
                String name = file.getFileName().toString();
                String source = name.endsWith(".java") ? Files.readString(file) : "";
                if (documentedFiles.contains(file)
                        || (isIncluded
                                && (CODEC_NAME.matcher(name).matches()
                                        || CODEC_CODE.matcher(source).find()))) {
                    entries.put(
                            "source:"
                                    + module.resolve("src/main/java/dev/tuvalu").relativize(file),
                            hashSource(source));
                }
            }
        }
    }
}
