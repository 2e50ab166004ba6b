package interisland.zone;

import interisland.dns.Name;
import interisland.dns.Rr;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * A zone's names while they are being changed. One thread owns it. In a whole zone every name
 * between an owner and the apex has an entry, which counts its children, so that a name exists
 * exactly when it has an entry.
 */
final class Contents {
  private static final byte[] NOTHING = {};

  /**
   * What a lookup needs to know of a table without searching it. In the masks, bit {@code n % 64}
   * is set if such a name of n bytes has ever been there.
   *
   * @param size the number of names that own records or have a verdict
   * @param cutLengths the owners of delegations and DNAMEs
   * @param wildcardLengths the parents of wildcards
   */
  record Summary(boolean whole, long size, long cutLengths, long wildcardLengths) {}

  private final TableWriter writer;
  private final Name apex;
  private final boolean whole;
  private long size;
  private long cutLengths;
  private long wildcardLengths;

  Contents(TableWriter writer, Summary summary) {
    this.writer = writer;
    apex = writer.latest().apex();
    whole = summary.whole();
    size = summary.size();
    cutLengths = summary.cutLengths();
    wildcardLengths = summary.wildcardLengths();
  }

  static Contents empty(Name apex, boolean whole, ShardImage.Room room) {
    return new Contents(TableWriter.empty(apex, room), new Summary(whole, 0, 0, 0));
  }

  TableWriter writer() {
    return writer;
  }

  Summary summary() {
    return new Summary(whole, size, cutLengths, wildcardLengths);
  }

  /** Uses the node as scratch. */
  void put(Name owner, List<Rr> records, Node node) {
    require(owner, true);
    boolean existed = writer.latest().read(owner, node);
    if (!existed && records.isEmpty()) {
      return;
    }
    size += (records.isEmpty() ? 0 : 1) - (existed && node.hasRecords() ? 1 : 0);
    int flags = 0;
    for (Rr record : records) {
      flags |= record.type() == Type.NS && !owner.equals(apex) ? Node.CUT : 0;
      flags |= record.type() == Type.DNAME ? Node.REDIRECTS : 0;
    }
    cutLengths |= flags == 0 ? 0 : 1L << owner.length();
    int change =
        write(owner, existed, flags, existed ? node.children() : 0, Records.pack(records), node);
    // The apex always exists, so its children are not counted.
    for (Name child = owner; change != 0 && !child.equals(apex); ) {
      Name parent = child.parent();
      wildcardLengths |= child.isWildcard() ? 1L << parent.length() : 0;
      if (parent.length() == apex.length()) {
        break;
      }
      change =
          writer.latest().read(parent, node)
              ? write(
                  parent, true, node.flags(), node.children() + change, node.packedRecords(), node)
              : write(parent, false, 0, 1, NOTHING, node);
      child = parent;
    }
  }

  void hold(Name name, @Nullable Verdict verdict) {
    require(name, false);
    Node node = new Node();
    boolean held = writer.latest().read(name, node);
    if (verdict != null) {
      writer.write(name, Node.encode(name, keyLength(name), verdict), node);
      size += held ? 0 : 1;
    } else if (held) {
      size += write(name, true, 0, 0, NOTHING, node);
    }
  }

  /** Returns 1 if the name came into being, and -1 if it ceased to exist. */
  private int write(
      Name name, boolean existed, int flags, int children, byte[] records, Node scratch) {
    boolean exists = children > 0 || records.length > 0;
    byte[] entry =
        Node.encode(name, keyLength(name), exists ? flags : Node.DELETED, children, records);
    writer.write(name, entry, scratch);
    return Boolean.compare(exists, existed);
  }

  private int keyLength(Name name) {
    return name.length() - apex.length();
  }

  private void require(Name name, boolean wholeZone) {
    if (whole != wholeZone || !name.isWithin(apex)) {
      String kind = wholeZone ? "whole zone" : "partial replica";
      throw new IllegalArgumentException(apex + " is not a " + kind + " that encloses " + name);
    }
  }
}
