package dev.tuvalu.storage.common;

import org.apache.commons.lang3.reflect.FieldUtils;

/** Accesses state that BookKeeper and ZooKeeper do not expose. The process tests fail if an upgrade renames a field. */
public final class PrivateFields {
    private PrivateFields() {}

    public static void writeField(Object owner, String name, Object value) {
        try {
            FieldUtils.writeField(owner, name, value, /* forceAccess= */ true);
        } catch (IllegalAccessException e) {
            throw new LinkageError(owner.getClass().getName() + " has no writable field " + name, e);
        }
    }

    public static <T> T readField(Object owner, String name, Class<T> type) {
        try {
            return type.cast(FieldUtils.readField(owner, name, /* forceAccess= */ true));
        } catch (IllegalAccessException e) {
            throw new LinkageError(owner.getClass().getName() + " has no accessible field " + name, e);
        }
    }
}
