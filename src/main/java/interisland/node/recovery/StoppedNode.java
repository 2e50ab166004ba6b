package interisland.node.recovery;

import interisland.base.codec.Cbor;
import interisland.base.health.Refusal;
import interisland.base.store.Folders;
import interisland.base.store.RocksDisk;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.log.Member;
import interisland.cluster.member.Founding;
import interisland.cluster.member.Salvage;
import interisland.dns.Name;
import interisland.federation.trust.Curves;
import interisland.node.config.NodeConfig;
import interisland.node.config.SettingsFile;
import interisland.node.convert.Launcher;
import interisland.node.gateway.Recollection;
import interisland.node.gateway.ReplacedSerials;
import interisland.node.gateway.Restoration;
import interisland.node.gateway.Roster;
import interisland.ticket.Journal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A gateway's data folder while its node is not running, and what an operator can do to it. */
public final class StoppedNode implements AutoCloseable {
  /**
   * The operator's choices for a new epoch.
   *
   * @param epoch null to choose it now
   * @param given whether an earlier command chose the epoch, so that this member may have run in it
   * @param afterEpoch an epoch that the new one must pass, whatever the time; or 0
   * @param leap how far each serial moves on, in place of passing its ceiling
   */
  public record Choices(
      @Nullable Long epoch,
      boolean given,
      long afterEpoch,
      @Nullable Integer leap,
      Map<Name, Integer> serials) {
    /**
     * For a folder that could not be read to its end. The rest may have raised any ceiling.
     *
     * @param begunElsewhere whether another machine has founded the epoch already, with no leap
     */
    public void requireLeap(String known, boolean begunElsewhere) {
      if (leap == null) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "what is lost of the data folder may have raised the serials' ceilings, so they cannot be trusted. %s --leap with more than any serial has risen above %s: 1000000000 will do unless one jumped, as to a date. Then also give --serial ZONE=N above the last that was shown"
                .formatted(
                    begunElsewhere
                        ? "All members need the same leap, so do not add one here. Begin again on the first machine, without --epoch. Give it"
                        : "Give",
                    known));
      }
    }
  }

  /** A new epoch, and what it changed. */
  public record Renewal(long epoch, Restoration.Outcome outcome) {}

  private final NodeConfig config;
  private final List<Member> members;
  private final RocksDisk disk;

  /** Locks the folder, and refuses one that is in use. */
  public StoppedNode(NodeConfig config) {
    this.config = config;
    members =
        config
            .gateway()
            .orElseThrow(
                () ->
                    new Refusal(
                        Refusal.Reason.INVALID, config.node() + " is a relay, not a gateway"))
            .members();
    disk = new RocksDisk(config.data());
  }

  public boolean holdsState() {
    return Founding.holdsState(disk);
  }

  /** Whether a founding in this epoch took effect, and was not refused or cut short. */
  public boolean wasFoundedIn(long epoch) {
    String noted = Long.toString(epoch);
    return FoundingNote.read(config).contains(noted) && !Founding.unfinished(disk).contains(noted);
  }

  /** Takes the operator's word that the folder, though moved or copied, is the node's latest. */
  public void vouch(boolean acceptLoss) {
    Optional<String> damage = acceptLoss ? Optional.empty() : ticketDamage();
    if (damage.isPresent()) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the ticket journal is damaged (%s), so tickets shown in the node's last seconds may be lost, and their hosts must ask again. Put tickets/ back as it was, or add --accept-loss"
              .formatted(damage.get()));
    }
    Founding.trust(disk, self());
  }

  /** What is wrong with the ticket journal, if anything. */
  public Optional<String> ticketDamage() {
    return Journal.damage(disk);
  }

  /** Has the node give up one entry of its log. */
  public void skip(long position) {
    Founding.skip(disk, position);
  }

  /** See {@link Founding#cancelSkip}. */
  public void cancelSkip(long position) {
    Founding.cancelSkip(disk, position);
  }

  /** Founds this node of a new cluster of its config's members. What it held is set aside. */
  public Renewal restore(Path backup, Choices choices, Replaced replaced) throws IOException {
    if (choices.epoch() != null) {
      FoundingNote.requireFirstTime(config, disk, choices.epoch());
    }
    Path unpacked = disk.root().resolve("restoring");
    Folders.delete(unpacked);
    try {
      BackupFile.Label label = BackupFile.open(backup, unpacked);
      if (choices.epoch() != null) {
        FoundingNote.write(config, disk, choices.epoch());
      }
      return renew(unpacked, label.takenAt(), members, choices, replaced);
    } finally {
      Folders.delete(unpacked);
    }
  }

  /**
   * Has the earlier programs apply their parts of the log. Null if there is none. The folder must
   * not be locked, since that program locks it.
   */
  public static Restoration.@Nullable Salvaged replayEarlierFormat(NodeConfig config)
      throws IOException {
    Launcher owner;
    try (StoppedNode node = new StoppedNode(config)) {
      owner = Launcher.ofFormat(Salvage.format(node.disk));
    }
    if (owner == Launcher.NEWEST) {
      return null;
    }
    Path result = Files.createTempFile("interisland", ".replayed");
    try {
      owner.run("replay", config.file().toString(), result.toString());
      return Cbor.decode(Files.readAllBytes(result), Restoration.Salvaged.class);
    } finally {
      Folders.delete(result);
    }
  }

  /**
   * Reads all that the folder holds, and leaves the node as it was.
   *
   * @param earlier what {@link #replayEarlierFormat} gave
   */
  public Restoration.Salvaged salvage(Restoration.@Nullable Salvaged earlier) {
    return Restoration.salvage(config.party().name(), disk, Curves.REAL, earlier);
  }

  /** See {@link Restoration#recollect}. */
  public Restoration.Salvaged recollect(Restoration.Salvaged held) {
    return Restoration.recollect(config.party().name(), disk, Curves.REAL, held);
  }

  /** The term of the last entry that a salvage took. A later term outranks a longer log. */
  public static long lastTerm(Restoration.Salvaged salvaged) {
    return Checkpoint.read(salvaged.checkpoint()).manifest().mark().term();
  }

  /** Makes this node the only member of a new cluster. */
  public Renewal carryOn(Restoration.Salvaged salvaged, Choices choices) {
    boolean damaged = salvaged.logDamaged();
    if (damaged) {
      choices.requireLeap("the serials that the preview shows", false);
    }
    Replaced replaced =
        new Replaced(
            new ReplacedSerials(List.of(), true, damaged),
            damaged ? List.of(Recollection.UNREAD) : List.of(),
            Roster.last(List.of(salvaged), salvaged.epoch(), salvaged.position()));
    return renew(salvaged.checkpoint(), salvaged.time(), List.of(self()), choices, replaced);
  }

  private Member self() {
    return config.gateway().orElseThrow().member(config.node());
  }

  private Renewal renew(
      Path checkpoint, long asOf, List<Member> voters, Choices choices, Replaced replaced) {
    long now =
        Restoration.awaitTime(
            config.clock(),
            ms ->
                new CompletableFuture<>()
                    .completeOnTimeout(true, ms, TimeUnit.MILLISECONDS)
                    .join());
    long epoch = choices.epoch() == null ? now : choices.epoch();
    // Ceilings rise with the state's age, which is then unknown.
    if (epoch < asOf && choices.leap() == null) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the new epoch would begin at %s, before the state's own time, %s; check the clock. If it is right, give --leap with more than any serial has risen since that state, by updates and by earlier restores"
              .formatted(Instant.ofEpochMilli(epoch), Instant.ofEpochMilli(asOf)));
    }
    // No later epoch could follow one that lies far ahead, and replicas would wait for it.
    if (epoch > now + Duration.ofHours(1).toMillis()) {
      throw new Refusal(
          Refusal.Reason.INVALID,
          "the epoch " + epoch + " is in the future; give the one that the first node printed");
    }
    int leap = choices.leap() == null ? 0 : choices.leap();
    // The step grows with time, so that a second restore from one backup passes the first.
    long step = 1 + Math.max(0, epoch - asOf) / 1000;
    long later = Math.max(epoch, choices.afterEpoch() + step);
    Restoration restoration =
        new Restoration(config.party().name(), epoch, later, voters, leap, choices.serials());
    RecollectionFile.leaveTo(later, config.data(), replaced.leftTo(later));
    Restoration.Outcome outcome =
        restoration.found(disk, checkpoint, Curves.REAL, replaced.serials());
    if (choices.leap() == null) {
      new RestoreClock(config.data()).noteRestore();
    }
    Founding.assign(disk, self(), choices.given());
    NewSiteMark.useUp(config);
    SettingsFile.restored(config);
    return new Renewal(later, outcome);
  }

  @Override
  public void close() {
    disk.close();
  }
}
