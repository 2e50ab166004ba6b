package interisland.zone.journal;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Head;
import interisland.zone.NameRoom;
import interisland.zone.delta.ScriptReader;
import java.util.List;

/**
 * A whole zone with transactions that are not yet committed.
 *
 * <p>A large transaction is a series of <em>pieces</em>, each with other names, and then a last
 * step that brings its SOA. Pieces move neither the SOA nor the head. No step needs more memory or
 * time than an ordinary transaction does, and {@link Ledger#stage} carries pieces from one command
 * to the next.
 */
public interface Draft {
  Rr soa();

  Head head();

  /** As {@link interisland.zone.Zone#at}, after the steps so far. */
  List<Rr> at(Name owner);

  /** Whether {@link #at} has a record of the type. */
  boolean owns(Name owner, int type);

  /** How many names exist one label below this one. Those below the apex are not counted. */
  int children(Name owner);

  /** How many names own records, the apex included. */
  long size();

  /** Those names, in an order that may differ from node to node. */
  Iterable<Name> names();

  /** How many pieces wait for the end of their transaction. */
  int pieces();

  /**
   * Adds one transaction, in pieces if it is large, or ends one whose pieces have come. Refuses it,
   * and leaves the draft as it was, if it is not exact, its serial is not newer, or it breaks a
   * zone's rules.
   */
  void apply(Delta delta);

  /** As {@link #apply}, for the edits of one piece. */
  void applyPiece(List<Rr> deletes, List<Rr> adds);

  /**
   * Adds the next transactions of an encoded segment. After an exception the draft must be dropped.
   * Check {@link #head} against a signed one before committing.
   */
  void applyEncoded(ScriptReader segment, int transactions);

  /** As {@link #applyEncoded}, for one piece. */
  void applyEncodedPiece(ScriptReader piece);

  /** Names the author of the transactions that follow. */
  void setAuthor(Author author);

  /** See {@link Ledger#nameRoom}. */
  NameRoom room();
}
