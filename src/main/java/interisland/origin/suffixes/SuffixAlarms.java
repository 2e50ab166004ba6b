package interisland.origin.suffixes;

import interisland.base.health.AlarmKind;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import java.util.List;
import java.util.function.Supplier;

/** Tells the operator which order each suffix or zone of {@link OwnSuffixes} waits for. */
final class SuffixAlarms {
  private SuffixAlarms() {}

  static void show(
      StateContext replica,
      boolean resumeDue,
      List<Name> awaiting,
      List<Name> closed,
      boolean holdsList) {
    show(
        replica,
        AlarmKind.AWAITS_RESUME,
        resumeDue,
        () ->
            ("this island may have forgotten orders, so it neither serves nor publishes its zones under %s, and serves no override or replica."
                    + " `interisland resume` lists them. Repeat any later order that the list shows to be missing,"
                    + " and then `interisland resume` the suffixes that are still this island's, or give --all for all that were not left out before")
                .formatted(awaiting));
    show(
        replica,
        AlarmKind.SUFFIX_CLOSED,
        !closed.isEmpty(),
        () ->
            ("the names under %s miss at other islands, as this island cannot know what was hidden there."
                        + " `interisland hide` what must stay here, and then run `interisland publish --suffix %s`")
                    .formatted(closed, closed.getFirst())
                + (holdsList
                    ? ". Until then no island is offered the new epoch, so the changes of this island's other suffixes wait too"
                    : ""));
  }

  static void showUnread(StateContext replica, List<Name> catalogs) {
    show(
        replica,
        AlarmKind.AWAITS_CATALOG,
        !catalogs.isEmpty(),
        () ->
            ("the catalog %s may have gained zones after this island's backup. Until it is read and its members are copied,"
                    + " no zone of this island is published, and names that they lack miss. To go on without them, run `interisland rewind %1$s`")
                .formatted(catalogs.getFirst()));
  }

  private static void show(
      StateContext replica, AlarmKind alarm, boolean due, Supplier<String> cause) {
    if (due) {
      replica.alarms().raise(alarm, replica.island(), cause.get());
    } else {
      replica.alarms().clear(alarm, replica.island());
    }
  }
}
