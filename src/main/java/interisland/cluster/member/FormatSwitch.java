package interisland.cluster.member;

import interisland.base.health.Alarms;
import interisland.base.store.Store;
import interisland.cluster.apply.ReplaceNotes;
import interisland.cluster.log.Member;
import interisland.cluster.log.NodeAlarm;
import interisland.cluster.log.Operation;
import interisland.cluster.log.Programs;
import interisland.cluster.message.PeerMessage.Formats;
import interisland.cluster.message.Peers;
import interisland.cluster.raft.RaftDriver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes an island to a later format once every voter has that format's program, and then lets them
 * change programs one at a time. The raft loop owns it, and ticks twice a second.
 */
final class FormatSwitch {
  /** A member that has joined needs a little longer until it answers lookups. */
  private static final int SETTLING_TICKS = 4;

  private static final int FRESH_TICKS = 2;

  /** How long to wait for each earlier voter. */
  private static final int TURN_TICKS = 60;

  /** The same for one that is not heard. Its new program would have greeted its peers by then. */
  private static final int SILENT_TURN_TICKS = 16;

  /** Ten minutes, in which to install a package on each gateway. */
  private static final int ALARM_TICKS = 1200;

  private static final Formats UNKNOWN = new Formats(0, 0);

  private record Said(Formats formats, long tick) {}

  private final Member self;
  private final Peers peers;
  private final Alarms alarms;
  private final Programs programs;
  private final Map<Member, Said> said = new HashMap<>();
  private long ticks;
  private long joinedTicks;
  private long waitedTicks;

  FormatSwitch(Member self, Peers peers, Alarms alarms, Programs programs) {
    this.self = self;
    this.peers = peers;
    this.alarms = alarms;
    this.programs = programs;
  }

  void heard(Member from, Formats formats) {
    said.put(from, new Said(formats, ticks));
  }

  /**
   * Tells the other voters of this node's programs.
   *
   * @param fit whether its state is beyond doubt, and it can write a checkpoint
   */
  void tick(List<Member> voters, boolean joined, boolean fit) {
    ticks++;
    said.values().removeIf(each -> ticks - each.tick() > FRESH_TICKS);
    joinedTicks = joined ? joinedTicks + 1 : 0;
    if (joinedTicks >= SETTLING_TICKS) {
      Formats own = new Formats(programs.own(), fit ? programs.newest() : programs.own());
      heard(self, own);
      voters.stream().filter(each -> !each.equals(self)).forEach(each -> peers.send(each, own));
    }
    if (programs.newest() > programs.own()) {
      List<String> unready = unready(voters);
      NodeAlarm.UPGRADE_HELD.set(
          joinedTicks > ALARM_TICKS && !unready.isEmpty(),
          alarms,
          self,
          String.join(", ", unready));
    }
  }

  /**
   * As the leader. It waits for a running replacement to be added, since that may lack the package.
   * An entry that is repeated changes nothing.
   */
  void proposeIfReady(RaftDriver raft, Store store) {
    List<Member> voters = raft.voters();
    if (programs.newest() > programs.own()
        && unready(voters).isEmpty()
        && ReplaceNotes.newcomers(store).stream()
            .allMatch(each -> voters.contains(each) || peers.current(each) == null)) {
      raft.append(new Operation.Switch(programs.newest()).encode());
    }
  }

  /** Ask at each tick, once this node has a checkpoint in the later format. */
  boolean isOwnTurn(List<Member> voters) {
    long patience =
        voters.stream()
            .takeWhile(each -> !each.equals(self))
            .filter(each -> formatsOf(each).runs() <= programs.own())
            .mapToLong(each -> peers.current(each) == null ? SILENT_TURN_TICKS : TURN_TICKS)
            .sum();
    return waitedTicks++ >= patience;
  }

  boolean runsOurProgram(Member member) {
    return formatsOf(member).runs() == programs.own();
  }

  private List<String> unready(List<Member> voters) {
    return voters.stream()
        .filter(each -> formatsOf(each).readyFor() < programs.newest())
        .map(Member::name)
        .toList();
  }

  private Formats formatsOf(Member member) {
    Said last = said.get(member);
    return last == null ? UNKNOWN : last.formats();
  }
}
