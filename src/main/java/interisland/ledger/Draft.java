package interisland.ledger;

import interisland.delta.DeltaCodec;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Head;
import java.util.List;

/** A whole zone with transactions laid over it that are not yet committed. */
public interface Draft {
  Rr soa();

  Head head();

  /** As {@link interisland.zone.Zone#at}, after the transactions so far. */
  List<Rr> at(Name owner);

  /**
   * Adds one transaction. Refuses it, and leaves the draft as it was, if it is not exact, its
   * serial is not newer, or it breaks a zone's rules.
   */
  void apply(Delta delta);

  /**
   * Adds the next transactions of an encoded segment. After an exception the draft must be dropped.
   * Check {@link #head} against a signed one before committing.
   */
  void applyEncoded(DeltaCodec.Reader segment, int transactions);

  /**
   * Does now what it can of a large commit's work. Only {@link #soa} and {@link #head} may follow.
   */
  void prepare();
}
