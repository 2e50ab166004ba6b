package interisland.zone;

import interisland.dns.Name;
import interisland.dns.Rr;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of one zone. It never changes, any thread may read it, and it lives while it is held.
 */
public interface Zone {
  Name apex();

  ZoneInfo info();

  Head head();

  /** Whether every name is here. A partial replica holds only verdicts. */
  boolean whole();

  /** Null only for a partial replica that has had no reply yet. */
  @Nullable Rr soa();

  /**
   * What the zone says about a name within it. Null if a partial replica does not hold the name.
   */
  @Nullable Verdict verdict(Name name);

  /**
   * As {@link #verdict}, without allocating and without the glue: the records are left in the node.
   *
   * @param name holds a lower-case wire name from its start
   * @param hash its {@link Name#hash}
   */
  Verdict.@Nullable Kind find(byte[] name, int length, long hash, Node into);

  /** Null unless the zone is whole and its SOA is signed. */
  @Nullable Signing signing();

  /** As {@link #at}, without allocating. False if the name has no entry. */
  boolean read(byte[] name, int length, long hash, Node into);

  /**
   * Where the closest encloser starts in a name within a whole zone: 0 if the name itself exists.
   */
  int encloser(byte[] name, int length, Node scratch);

  /**
   * The records that a name owns in a whole zone, sorted, the SOA aside. Cuts hide nothing here.
   */
  List<Rr> at(Name owner);

  /** What {@link #at} gives, in parts of at most 256 KiB, so that no large name is copied whole. */
  Iterator<List<Rr>> inParts(Name owner);

  /** The size of a name's entry, which any change to it must copy; 0 if it has none. */
  int entryBytes(Name name);

  /** Whether a name of a whole zone owns records or has descendants. Wildcards do not count. */
  boolean exists(Name name);

  /** Every name that owns records other than the SOA, or that has a verdict, in hash order. */
  Iterable<Name> names();

  /**
   * Every record of a whole zone but the SOA, in batches of at most 256 KiB. It is much quicker
   * than {@link #names} and {@link #at}. A name's records come in a row, and span batches only if
   * one cannot hold them. The order of names may differ from node to node.
   */
  Iterable<RecordBatch> recordsInAnyOrder();

  /** This whole zone under another SOA, to be installed as if a builder had finished it. */
  Zone withSoa(Rr soa);

  /** How many names {@link #names} gives. */
  long size();
}
