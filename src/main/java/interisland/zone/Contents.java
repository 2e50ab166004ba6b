package interisland.zone;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * A zone's names while they are being changed. One thread owns it. In a whole zone every name
 * between an owner and the apex has an entry, which counts its children, so that a name exists
 * exactly when it has an entry.
 */
final class Contents {
  /**
   * What a lookup needs to know of a table without searching it. In the masks, bit {@code n % 64}
   * is set if such a name of n bytes has ever been there.
   *
   * @param size the number of names that own records or have a verdict
   * @param cutLengths the owners of delegations and DNAMEs
   * @param wildcardLengths the parents of wildcards
   * @param heldBytes what a partial replica's entries take. It is 0 in one that 0.7 saved, until
   *     that first changes
   */
  record Summary(boolean whole, long size, long cutLengths, long wildcardLengths, long heldBytes) {}

  private final TableWriter writer;
  private final Name apex;
  private final boolean whole;
  private long size;
  private long cutLengths;
  private long wildcardLengths;
  private long heldBytes;
  private @Nullable WrittenEntries written;

  Contents(TableWriter writer, Summary summary) {
    this.writer = writer;
    apex = writer.latest().apex();
    whole = summary.whole();
    size = summary.size();
    cutLengths = summary.cutLengths();
    wildcardLengths = summary.wildcardLengths();
    heldBytes = summary.heldBytes();
    if (whole) {
      writer.holdsWholeZone();
    }
  }

  static Contents empty(Name apex, boolean whole, ShardImage.Room room) {
    return new Contents(TableWriter.empty(apex, room), new Summary(whole, 0, 0, 0, 0));
  }

  TableWriter writer() {
    return writer;
  }

  Summary summary() {
    return new Summary(whole, size, cutLengths, wildcardLengths, heldBytes);
  }

  /** Takes back all that was written after a version was frozen. */
  void revert(NameTable version, Summary itsSummary) {
    writer.revert(version);
    written = null;
    setSummary(itsSummary);
  }

  /** Keeps the entries that are written from now on, until {@link #takeWritten}. */
  Contents noting() {
    written = new WrittenEntries();
    return this;
  }

  WrittenEntries takeWritten() {
    WrittenEntries taken = requireNonNull(written);
    written = null;
    return taken;
  }

  /** Sets the summary, for entries that went straight to the writer. */
  void setSummary(Summary itsSummary) {
    size = itsSummary.size();
    cutLengths = itsSummary.cutLengths();
    wildcardLengths = itsSummary.wildcardLengths();
    heldBytes = itsSummary.heldBytes();
  }

  /** Replaces a name's {@link Records}, using the node as scratch. */
  void put(Name owner, byte[] records, Node node) {
    require(owner, true);
    writer.latest().seek(owner.wire(), 0, owner.length(), owner.hash(), node);
    put(owner.wire(), 0, owner.length(), owner.hash(), records, records.length, node);
  }

  /**
   * The node must be what {@link NameTable#seek} has just given for the name. Returns the size of
   * the ancestors that had to be copied.
   */
  long put(byte[] name, int from, int to, long hash, byte[] records, int length, Node node) {
    boolean existed = node.exists();
    if (!existed && length == 0) {
      return 0;
    }
    size += (length == 0 ? 0 : 1) - (node.hasRecords() ? 1 : 0);
    int apexAt = to - apex.length();
    int flags = 0;
    for (int at = 0; at < length; at = Records.next(records, at)) {
      flags |= Records.type(records, at) == Type.NS && from < apexAt ? Node.CUT : 0;
      flags |= Records.type(records, at) == Type.DNAME ? Node.REDIRECTS : 0;
    }
    cutLengths |= flags == 0 ? 0 : 1L << (to - from);
    byte[] before =
        written == null || length == 0 || node.recordsTo() < Patch.MIN_ENTRY_BYTES
            ? null
            : Arrays.copyOf(node.bytes(), node.recordsTo());
    node.set(name, from, apexAt, flags, node.children(), records, 0, length);
    int change = write(hash, existed, node, before == null ? node : Patch.between(before, node));
    long copied = 0;
    // The apex always exists, so its children are not counted.
    for (int child = from; change != 0 && child < apexAt; ) {
      int parent = child + name[child] + 1;
      wildcardLengths |= name[child] == 1 && name[child + 1] == '*' ? 1L << (to - parent) : 0;
      if (parent == apexAt) {
        break;
      }
      long parentHash = Name.hash(name, parent, to - parent);
      writer.latest().seek(name, parent, to, parentHash, node);
      boolean parentExisted = node.exists();
      node.setChildren(name, parent, apexAt, node.children() + change);
      change = write(parentHash, parentExisted, node, node);
      copied += node.recordsTo();
      child = parent;
    }
    return copied;
  }

  void hold(Name name, @Nullable Verdict verdict) {
    require(name, false);
    if (heldBytes == 0 && size > 0) {
      writer.latest().forEach(_ -> true, entry -> heldBytes += bytesOf(entry));
    }
    Node node = new Node();
    writer.latest().seek(name.wire(), 0, name.length(), name.hash(), node);
    boolean held = node.exists();
    if (held || verdict != null) {
      heldBytes -= bytesOf(node);
      node.set(name, name.length() - apex.length(), verdict);
      heldBytes += bytesOf(node);
      size += write(name.hash(), held, node, node);
    }
  }

  private static long bytesOf(Node entry) {
    return entry.exists() ? entry.recordsTo() + Verdict.ENTRY_BYTES : 0;
  }

  /** Returns 1 if the name came into being, and -1 if it ceased to exist. */
  private int write(long hash, boolean existed, Node node, Node noted) {
    writer.write(hash, node);
    if (written != null) {
      written.add(noted);
    }
    return Boolean.compare(node.exists(), existed);
  }

  private void require(Name name, boolean wholeZone) {
    if (whole != wholeZone || !name.isWithin(apex)) {
      String kind = wholeZone ? "whole zone" : "partial replica";
      throw new IllegalArgumentException(apex + " is not a " + kind + " that encloses " + name);
    }
  }
}
