package interisland.ledger;

import static java.util.Objects.requireNonNull;

import interisland.delta.DeltaCodec;
import interisland.delta.Edit;
import interisland.delta.Held;
import interisland.delta.ScriptReader;
import interisland.delta.ScriptWriter;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.health.Refusal;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A draft: the names that its transactions touched, laid over one version of a zone. */
final class Overlay implements Draft, Held {
  /** A whole new table is worth making once more than one name in this many has changed. */
  private static final int NAMES_A_CHANGE = 100;

  private static final int FEW_CHANGES = 5000;

  /** Past this, only the tags whose names have changed are kept. */
  private static final int MAX_CACHED_TAGS = 100_000;

  private final Zone base;
  private final ZoneEditor editor;
  private final Heads heads;
  private final ScriptWriter scripts;
  private final Map<Name, List<Rr>> known = new HashMap<>();
  private final Set<Name> changed = new LinkedHashSet<>();
  private final Map<Integer, List<Name>> ownersByTag = new HashMap<>();
  private final List<History.Block> blocks = new ArrayList<>();
  private int blockBytes;
  private Rr soa;
  private Head head;
  private @Nullable Zone revised;

  Overlay(Zone base, ZoneEditor editor, Heads heads, ScriptWriter scripts) {
    this.editor = editor;
    this.base = base;
    this.heads = heads;
    this.scripts = scripts;
    soa = requireNonNull(base.soa());
    head = base.head();
  }

  Zone base() {
    return base;
  }

  Set<Name> changed() {
    return changed;
  }

  List<History.Block> blocks() {
    return blocks;
  }

  /** The zone with every change made, if {@link #prepare} thought that worthwhile. */
  @Nullable Zone revised() {
    return revised;
  }

  @Override
  public void prepare() {
    ownersByTag.clear();
    if (changed.size() > Math.max(FEW_CHANGES, base.size() / NAMES_A_CHANGE)) {
      revised = editor.revised(base, soa, changed, this::at);
      known.clear();
    }
  }

  @Override
  public Rr soa() {
    return soa;
  }

  @Override
  public Head head() {
    return head;
  }

  @Override
  public List<Rr> at(Name owner) {
    return known.computeIfAbsent(owner, base::at);
  }

  @Override
  public List<Name> owners(int tag) {
    List<Name> names = ownersByTag.get(tag);
    if (names == null) {
      names = new ArrayList<>(base.owners(tag));
      names.sort(null);
      if (ownersByTag.size() < MAX_CACHED_TAGS) {
        ownersByTag.put(tag, names);
      }
    }
    return names;
  }

  @Override
  public void applyEncoded(DeltaCodec.Reader segment, int transactions) {
    for (int i = 0; i < transactions; i++) {
      apply(segment.next(this));
    }
  }

  @Override
  public void apply(Delta delta) {
    checkSoa(delta);
    List<Edit> edits = edits(delta);
    List<List<Rr>> results = new ArrayList<>(edits.size());
    Delta canonical = new Delta(delta.soa(), new ArrayList<>(), new ArrayList<>());
    for (Edit edit : edits) {
      results.add(result(edit));
      canonical.deletes().addAll(edit.deletes());
      canonical.adds().addAll(edit.adds());
    }
    // Nothing below refuses.
    Step step =
        Step.of(head.sequence() + 1, soa, scripts.script(this, delta.soa(), edits), canonical);
    record(step);
    head = heads.after(head, step, canonical);
    soa = delta.soa();
    for (int i = 0; i < edits.size(); i++) {
      put(edits.get(i), results.get(i));
    }
  }

  private void checkSoa(Delta delta) {
    ZoneRules.checkSoa(base.apex(), delta.soa());
    if (!Serials.isNewer(delta.serial(), Serials.of(soa))) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "serial "
              + Integer.toUnsignedString(delta.serial())
              + " does not follow "
              + Integer.toUnsignedString(Serials.of(soa)));
    }
    if (delta.deletes().size() + delta.adds().size() > ScriptReader.MAX_EDITS) {
      throw new Refusal(
          Refusal.Reason.TOO_LARGE,
          "a transaction may hold " + ScriptReader.MAX_EDITS + " edits at most");
    }
  }

  private List<Edit> edits(Delta delta) {
    Map<Name, Edit> byOwner = new HashMap<>();
    Function<Name, Edit> start =
        owner -> {
          if (!owner.isWithin(base.apex())) {
            throw new Refusal(
                Refusal.Reason.INVALID, owner + " is outside the zone " + base.apex());
          }
          return new Edit(owner, at(owner), new ArrayList<>(0), new ArrayList<>(0));
        };
    delta
        .deletes()
        .forEach(record -> byOwner.computeIfAbsent(record.owner(), start).deletes().add(record));
    delta
        .adds()
        .forEach(record -> byOwner.computeIfAbsent(record.owner(), start).adds().add(record));
    for (Edit edit : byOwner.values()) {
      edit.deletes().sort(null);
      edit.adds().sort(null);
    }
    return Edit.sorted(byOwner.values());
  }

  /** What the name owns after an edit. */
  private List<Rr> result(Edit edit) {
    List<Rr> after = new ArrayList<>(edit.before().size() + edit.adds().size());
    int deleted = 0;
    for (Rr record : edit.before()) {
      if (deleted < edit.deletes().size() && record.equals(edit.deletes().get(deleted))) {
        deleted++;
      } else {
        after.add(record);
      }
    }
    if (deleted < edit.deletes().size()) {
      throw new Refusal(
          Refusal.Reason.CONFLICT, "no such record to delete: " + edit.deletes().get(deleted));
    }
    after.addAll(edit.adds());
    after.sort(null);
    ZoneRules.check(base.apex(), edit.owner(), after);
    return after;
  }

  private void record(Step step) {
    if (blocks.isEmpty() || blockBytes + step.stored().length > History.BLOCK_BYTES) {
      blocks.add(new History.Block(head, new ArrayList<>()));
      blockBytes = 0;
    }
    blocks.getLast().steps().add(step);
    blockBytes += step.stored().length;
  }

  private void put(Edit edit, List<Rr> after) {
    Name owner = edit.owner();
    known.put(owner, after);
    changed.add(owner);
    if (after.isEmpty() || edit.before().isEmpty()) {
      List<Name> alike = owners(owner.tag());
      ownersByTag.put(owner.tag(), alike);
      if (after.isEmpty()) {
        alike.remove(owner);
      } else {
        alike.add(-Collections.binarySearch(alike, owner) - 1, owner);
      }
    }
  }
}
