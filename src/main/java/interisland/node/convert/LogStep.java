package interisland.node.convert;

import interisland.base.store.Keyspace;
import interisland.base.store.Page;

/**
 * Drops what the old log kept of its own entries: sessions, parts of commands, verdicts and the
 * switch's stage. Only the notes of unfinished replacements of members stay.
 */
final class LogStep implements Step {
  private static final int REPLACEMENTS = 4;

  @Override
  public void rewrite(Format4 old, Conversion next) {
    next.store().deletePrefix(new byte[] {(byte) Keyspace.CONSENSUS.code()});
    for (Page.Row note : old.table(Keyspace.CONSENSUS, REPLACEMENTS)) {
      next.store().put(note.key(), note.value());
    }
  }
}
