package interisland.origin.update;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.origin.serial.Hold;
import interisland.origin.serial.SerialLimit;
import interisland.origin.zones.LastUpdates;
import interisland.origin.zones.Provenance;
import interisland.zone.journal.Draft;
import java.util.List;
import java.util.function.Supplier;
import org.xbill.DNS.Type;

/** An own zone's draft during one command, with the rules that each of its changes must keep. */
final class OpenZone {
  final Draft draft;
  private final Name apex;
  private final SerialLimit limit;
  private final LastUpdates lastUpdates;
  private final boolean refusesUpdates;
  private final boolean hasSecondary;
  private final Supplier<List<Rr>> committedApex;
  private Editor editor = Editor.UNKNOWN;

  OpenZone(
      Draft draft,
      SerialLimit limit,
      LastUpdates lastUpdates,
      boolean hasSecondary,
      Supplier<List<Rr>> committedApex) {
    this.committedApex = committedApex;
    this.hasSecondary = hasSecondary;
    this.draft = draft;
    this.limit = limit;
    this.lastUpdates = lastUpdates;
    apex = draft.soa().owner();
    refusesUpdates = lastUpdates.refusesUpdates(apex);
  }

  /** The changes that follow are this editor's. */
  OpenZone forEditor(Editor next, long now) {
    if (!next.equals(editor)) {
      editor = next;
      draft.setAuthor(next.at(now));
    }
    return this;
  }

  /** Refuses to delete all of a name's sets, unless the editor may change each. */
  void requireEveryType(Name owner) {
    if (!editor.scope().isAll()) {
      draft.at(owner).stream()
          .filter(record -> record.type() != Type.NS || !owner.equals(apex))
          .forEach(record -> editor.require(owner, record.type()));
    }
  }

  /** Runs {@code apply}, which adds a client's update to the draft, or refuses the update. */
  void update(Change change, Runnable apply) {
    if (refusesUpdates) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          "the zone %s is kept in files, and takes no updates; `interisland zone set %1$s --updates` allows them"
              .formatted(apex));
    }
    admit(change);
    change.checkFirstSigning(committedApex);
    apply.run();
  }

  /** Admits and applies a transaction, which may be a load. */
  void take(Transaction transaction, Change change, Runnable apply) {
    if (!transaction.isLoad()) {
      update(change, apply);
      return;
    }
    admit(change);
    Provenance before = lastUpdates.of(draft.soa(), draft.head());
    apply.run();
    lastUpdates.loaded(before, draft.soa(), draft.head(), transaction.fileBase());
  }

  /** Refuses what is wrong in a piece of a transaction, whatever the other pieces do. */
  void admitPiece(Change change) {
    if (hasSecondary) {
      change.checkForSecondaries();
    }
  }

  private void admit(Change change) {
    admitPiece(change);
    // An acknowledgement states a serial, so a zone that is held back takes only what frees it.
    if (limit.hold() == Hold.FORMED_AGAIN) {
      throw heldBack("as this island was formed again");
    } else if (limit.hold() != null && !change.signsNewVersion()) {
      throw heldBack("and takes only a new signed version");
    }
    int from = Serials.of(draft.soa());
    int to = change.nextSerial();
    if (limit.allows(from, to) || draft.pieces() > 0 || !change.changesNothing()) {
      limit.admit(from, to);
    }
  }

  private Refusal heldBack(String how) {
    return new Refusal(
        Refusal.Reason.CONFLICT,
        "the zone %s is held back, %s; see `interisland status`".formatted(apex, how));
  }
}
