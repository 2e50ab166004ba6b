package interisland.base.codec;

/**
 * A value that {@link Cbor} stores as one string of bytes or of text. As the key of a map it is
 * always the text of its {@code toString}. Its class has a static method {@code fromStored(Object)}
 * that takes each of those forms.
 */
public interface Atom {
  /** A {@code byte[]} or a {@code String}, which the caller does not change. */
  Object stored();
}
