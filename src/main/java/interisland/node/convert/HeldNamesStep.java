package interisland.node.convert;

import interisland.base.store.Page;
import interisland.dns.Name;
import interisland.replication.partial.ask.Holdings;
import interisland.replication.partial.wire.PartialCommand;

/**
 * Keys each held name by its labels from the root down, so that those below one name lie together.
 */
final class HeldNamesStep implements Step {
  private static final byte[] OLD = EarlyStampsStep.HELD_NAMES;

  @Override
  public void rewrite(Format4 old, Conversion next) {
    Page.walk(
        next.store(),
        OLD,
        row -> {
          Name apex = Name.fromWire(row.key(), OLD.length);
          Name name = Name.fromWire(row.key(), OLD.length + apex.length());
          next.store().put(Holdings.key(new PartialCommand.HeldName(apex, name)), row.value());
        });
    next.store().deletePrefix(OLD);
  }
}
