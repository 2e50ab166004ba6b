package interisland.ledger;

import static java.util.Objects.requireNonNull;

import interisland.codec.MalformedException;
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
import java.util.HashMap;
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

  private final Zone base;
  private final ZoneEditor editor;
  private final Heads.Run run;
  private final ScriptWriter scripts;
  private final Touched touched;
  private final List<History.Block> blocks = new ArrayList<>();
  private int blockBytes;
  private Rr soa;
  private @Nullable Zone revised;

  Overlay(Zone base, ZoneEditor editor, Heads heads, ScriptWriter scripts) {
    this.editor = editor;
    this.base = base;
    this.scripts = scripts;
    touched = new Touched(base);
    soa = requireNonNull(base.soa());
    run = heads.from(base.head(), soa);
  }

  Zone base() {
    return base;
  }

  Touched touched() {
    return touched;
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
    Set<Name> changed = touched.changed();
    if (changed.size() > Math.max(FEW_CHANGES, base.size() / NAMES_A_CHANGE)) {
      revised = editor.revised(base, soa, changed, this::at);
      touched.dropRecords();
    }
  }

  @Override
  public Rr soa() {
    return soa;
  }

  @Override
  public Head head() {
    return run.head(soa);
  }

  @Override
  public List<Rr> at(Name owner) {
    return touched.at(owner);
  }

  @Override
  public List<Name> owners(int tag) {
    return touched.owners(tag);
  }

  @Override
  public void expect(int[] tags, int count) {
    touched.expect(tags, count);
  }

  /**
   * Keeps each script as it came, and its edits in its order. The chain covers that order, so a
   * script that differs from the origin's in it ends at another head.
   */
  @Override
  public void applyEncoded(DeltaCodec.Reader segment, int transactions) {
    for (int i = 0; i < transactions; i++) {
      ScriptReader.Transaction next = segment.next(this);
      checkSoa(next.soa());
      for (Edit edit : next.edits()) {
        if (!touched.put(edit.owner(), result(edit)).equals(edit.before())) {
          throw new MalformedException(
              "a transaction names " + edit.owner() + " twice, or as new when it is held");
        }
      }
      record(segment.script(), next.soa(), next.edits());
    }
  }

  @Override
  public void apply(Delta delta) {
    checkSoa(delta.soa());
    if (delta.deletes().size() + delta.adds().size() > ScriptReader.MAX_EDITS) {
      throw new Refusal(
          Refusal.Reason.TOO_LARGE,
          "a transaction may hold " + ScriptReader.MAX_EDITS + " edits at most");
    }
    List<Edit> edits = edits(delta);
    List<List<Rr>> results = new ArrayList<>(edits.size());
    for (Edit edit : edits) {
      results.add(result(edit));
    }
    // Nothing below refuses.
    record(scripts.script(this, delta.soa(), edits), delta.soa(), edits);
    for (int i = 0; i < edits.size(); i++) {
      touched.put(edits.get(i).owner(), results.get(i));
    }
  }

  private void checkSoa(Rr next) {
    ZoneRules.checkSoa(base.apex(), next);
    if (!Serials.isNewer(Serials.of(next), Serials.of(soa))) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "serial "
              + Integer.toUnsignedString(Serials.of(next))
              + " does not follow "
              + Integer.toUnsignedString(Serials.of(soa)));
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

  private void record(byte[] script, Rr next, List<Edit> edits) {
    Delta delta = new Delta(next, new ArrayList<>(), new ArrayList<>());
    for (Edit edit : edits) {
      delta.deletes().addAll(edit.deletes());
      delta.adds().addAll(edit.adds());
    }
    Step step = Step.of(run.sequence() + 1, soa, script, delta);
    if (blocks.isEmpty() || blockBytes + step.stored().length > History.BLOCK_BYTES) {
      blocks.add(new History.Block(head(), new ArrayList<>()));
      blockBytes = 0;
    }
    blocks.getLast().steps().add(step);
    blockBytes += step.stored().length;
    run.add(step);
    soa = next;
  }
}
