package interisland.zone;

import interisland.dns.Name;
import interisland.dns.Rr;
import org.jspecify.annotations.Nullable;

/**
 * The next version of a zone. Its changes go straight into the zone's table, but no snapshot or
 * checkpoint has them until it is committed. Any other change to the zone's records closes it, and
 * takes its changes back. The state loop owns it.
 */
public final class Revision {
  private static final ZoneInfo UNSHOWN = new ZoneInfo("", 0, 0).with(Behind.UNSTATED, true);

  private final Contents contents;
  private final NameTable base;
  private final Contents.Summary baseSummary;
  private final Head head;
  private final Rr soa;
  private final Node scratch;
  private boolean open = true;

  Revision(Contents contents, Head head, Rr soa, Node scratch) {
    this.contents = contents;
    this.head = head;
    this.soa = soa;
    this.scratch = scratch;
    base = contents.writer().freeze();
    baseSummary = contents.summary();
  }

  public Name apex() {
    return base.apex();
  }

  /** The head that it started from. */
  public Head head() {
    return head;
  }

  /** The SOA that it started from. */
  public Rr soa() {
    return soa;
  }

  /** As {@link Zone#size}, after the changes so far. */
  public long size() {
    return contents.summary().size();
  }

  /** As {@link Zone#names}, after the changes so far. */
  public Iterable<Name> names() {
    return latest().names(Node::hasRecords);
  }

  public boolean isOpen() {
    return open;
  }

  public void withTag(int tag, Namesakes into) {
    latest().withTag(tag, into);
  }

  /** Reads the memory of the names with the first tags, so that their cache misses overlap. */
  public void expect(int[] tags, int count, Prefetcher prefetcher) {
    prefetcher.fetchTags(latest(), tags, count);
  }

  /** The entry of a name within the zone, or an empty one. It lasts until the next call. */
  public Node seek(byte[] name, int from, int to, long hash) {
    latest().seek(name, from, to, hash, scratch);
    return scratch;
  }

  /**
   * Replaces the {@link Records} of the name that was just sought with the first of these. Returns
   * the size of the ancestors that had to be copied.
   */
  public long put(byte[] name, int from, int to, long hash, byte[] records, int length) {
    return contents.put(name, from, to, hash, records, length, scratch);
  }

  /** Lets go of the entry that was sought last, if it is large. */
  public void release() {
    scratch.release();
  }

  /** As {@link Zone#verdict}, in a partial replica. */
  public @Nullable Verdict verdict(Name name) {
    return new TableZone(latest(), baseSummary, UNSHOWN, head, soa).verdict(name);
  }

  /** As {@link ZoneEditor#hold}. */
  public void hold(Name name, @Nullable Verdict verdict) {
    contents.hold(name, verdict);
  }

  NameTable base() {
    return base;
  }

  Contents.Summary baseSummary() {
    return baseSummary;
  }

  boolean hasChanges() {
    return !contents.writer().isFrozen();
  }

  void close() {
    open = false;
  }

  private NameTable latest() {
    if (!open) {
      throw new IllegalStateException(apex() + " changed under a draft");
    }
    return contents.writer().latest();
  }
}
