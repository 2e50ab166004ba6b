package interisland.ledger;

import static java.util.Objects.requireNonNull;

import interisland.delta.ScriptWriter;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.health.Refusal;
import interisland.store.Store;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** The ledger of an island: records go to its zone tables, and history to its replicated store. */
public final class StoredLedger implements Ledger {
  private final ZoneEditor zones;
  private final History history;
  private final Heads heads = new Heads();
  private final ScriptWriter scripts = new ScriptWriter();
  private final List<Listener> listeners = new ArrayList<>();

  public StoredLedger(Store store, ZoneEditor zones) {
    this.zones = zones;
    this.history = new History(store);
  }

  @Override
  public void listen(Listener listener) {
    listeners.add(listener);
  }

  @Override
  public void create(Zone built, ZoneInfo info, long epoch) {
    replace(built, info, heads.first(built, epoch));
  }

  @Override
  public void install(Copy copy, ZoneInfo info, Head head) {
    replace(copy.built(), info, copy.complete(head));
  }

  private void replace(Zone built, ZoneInfo info, Head head) {
    zones.install(built, info, head);
    history.start(built.apex(), head.sequence());
    listeners.forEach(listener -> listener.replaced(built.apex()));
  }

  @Override
  public void remove(Name apex) {
    zones.remove(apex);
    history.remove(apex);
    listeners.forEach(listener -> listener.replaced(apex));
  }

  @Override
  public Draft draft(Name apex) {
    return new Overlay(whole(apex), zones, heads, scripts);
  }

  @Override
  public Draft detachedDraft(Name apex) {
    return new Overlay(whole(apex), zones, new Heads(), new ScriptWriter());
  }

  @Override
  public void commit(Draft draft) {
    Overlay overlay = (Overlay) draft;
    Name apex = overlay.base().apex();
    Head before = overlay.base().head();
    if (!whole(apex).head().equals(before)) {
      throw new IllegalStateException(apex + " changed under a draft");
    }
    if (overlay.blocks().isEmpty()) {
      return;
    }
    history.append(apex, overlay.blocks());
    Zone revised = overlay.revised();
    if (revised == null) {
      overlay.touched().forEachChanged((owner, records) -> zones.put(apex, owner, records));
      zones.advance(apex, overlay.soa(), overlay.head());
    } else {
      zones.install(revised, whole(apex).info(), overlay.head());
    }
    listeners.forEach(listener -> listener.committed(apex, before, overlay.touched().changed()));
  }

  @Override
  public long oldestSequence(Name apex) {
    return history.oldest(apex);
  }

  @Override
  public List<Step> history(Name apex, long afterSequence, int maxBytes) {
    return history.after(apex, afterSequence, maxBytes);
  }

  @Override
  public Head headAt(Name apex, long sequence) {
    Head head = whole(apex).head();
    if (sequence == head.sequence()) {
      return head;
    }
    History.Block block = history.upTo(apex, sequence);
    if (block.steps().isEmpty()) {
      return block.before();
    }
    Heads.Run run = heads.from(block.before(), block.steps().getFirst().soaBefore());
    block.steps().forEach(run::add);
    return run.head(block.steps().getLast().soa());
  }

  @Override
  public OptionalLong sequenceOf(Name apex, int serial) {
    Zone zone = whole(apex);
    return history.sequenceOf(
        apex, serial, zone.head().sequence(), Serials.of(requireNonNull(zone.soa())));
  }

  @Override
  public long historyBytes(Name apex, long afterSequence) {
    return history.bytesAfter(apex, afterSequence);
  }

  @Override
  public void release(Name apex, long throughSequence) {
    history.release(apex, throughSequence, whole(apex).size());
  }

  private Zone whole(Name apex) {
    Zone zone = zones.snapshot().get(apex);
    if (zone == null || !zone.whole()) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, "the zone " + apex + " is not held whole here");
    }
    return zone;
  }
}
