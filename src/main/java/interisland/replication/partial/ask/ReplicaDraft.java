package interisland.replication.partial.ask;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.replication.partial.wire.ReplySection;
import interisland.replication.partial.wire.ReplySection.Item;
import interisland.zone.Behind;
import interisland.zone.Revision;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A partial replica as its next seal will show it, with its digest. Sections go in as they arrive,
 * so the seal costs nothing for each name. It is in memory alone, and the stored sections can make
 * it again. The state loop owns it.
 */
final class ReplicaDraft {
  private final ZoneEditor editor;
  private final Name apex;

  /** Whether the changes are few enough to wait in a map, which costs least. */
  private final boolean small;

  private final Map<Name, Item> changes = new LinkedHashMap<>();
  private final @Nullable Zone base;
  private @Nullable Revision revision;
  private @Nullable ZoneTables afresh;
  private boolean fresh;
  private long digest;

  /**
   * {@code heldDigest} is the digest of the names held now. The zone, if it is here, must be
   * partial.
   */
  ReplicaDraft(ZoneEditor editor, Name apex, long heldDigest, boolean oneSection) {
    this.editor = editor;
    this.apex = apex;
    Zone zone = editor.snapshot().get(apex);
    base = zone == null || zone.size() == 0 ? null : zone;
    digest = base == null ? 0 : heldDigest;
    small = oneSection || (base != null && base.soa() == null);
    if (!small && base != null) {
      revision = editor.revisePartial(apex);
    } else if (!small) {
      startAfresh();
    }
  }

  /** False once something else has changed the zone's names. */
  boolean isOpen() {
    return !small && (revision == null || revision.isOpen());
  }

  /** Whether a section has dropped all that was held. */
  boolean isFresh() {
    return fresh;
  }

  long digest() {
    return digest;
  }

  void add(ReplySection section) {
    if (section.fresh()) {
      fresh = true;
      startAfresh();
    }
    Zone before = afresh == null ? null : afresh.snapshot().get(apex);
    if (!small) {
      changes.clear();
    }
    for (Item item : section.items()) {
      Name name = item.name();
      Item earlier = changes.put(name, item);
      Verdict old = earlier != null ? earlier.verdict() : held(before, name);
      digest +=
          ReplySection.digest(apex, name, item.verdict()) - ReplySection.digest(apex, name, old);
      if (afresh != null) {
        afresh.hold(apex, name, item.verdict());
      } else if (revision != null) {
        revision.hold(name, item.verdict());
      }
    }
  }

  private @Nullable Verdict held(@Nullable Zone drafted, Name name) {
    if (revision != null) {
      return revision.verdict(name);
    }
    Zone zone = drafted != null || fresh ? drafted : base;
    return zone == null ? null : zone.verdict(name);
  }

  private void startAfresh() {
    digest = 0;
    changes.clear();
    revision = null;
    if (!small) {
      afresh = new ZoneTables();
      afresh.installPartial(
          apex, new ZoneInfo("", 0, 0).with(Behind.REPLIES, true), ReplySection.head(0, 0));
    }
  }

  /** Puts the names into the zone, which must be here. The caller then sets its SOA. */
  void show() {
    Zone zone = requireNonNull(editor.snapshot().get(apex));
    if (revision != null) {
      editor.commit(revision, revision.soa(), zone.head());
    } else if (afresh != null) {
      editor.install(requireNonNull(afresh.snapshot().get(apex)), zone.info(), zone.head());
    } else {
      if (fresh && zone.size() > 0) {
        editor.installPartial(apex, zone.info(), zone.head());
      }
      changes.values().forEach(item -> editor.hold(apex, item.name(), item.verdict()));
    }
  }
}
