package interisland.cluster.fence;

import interisland.cluster.log.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Whose replies a round needs: a majority of its view's voters, and of each earlier membership that
 * is not yet sealed enough nodes to meet every majority. Sets of nodes are bit masks.
 */
final class Quorum {
  static final int SELF = 1;

  final List<Member> voters;

  /** The other nodes, starting after this one, so that nodes favour different peers. */
  final FencePeer[] peers;

  private final int[] groups;
  private final int[] needed;

  Quorum(
      String self,
      List<Member> voters,
      List<List<Member>> earlier,
      Function<Member, FencePeer> peer) {
    this.voters = voters;
    List<List<Member>> all = Stream.concat(Stream.of(voters), earlier.stream()).toList();
    Map<String, Member> others =
        new TreeMap<>(
            Comparator.comparing((String name) -> name.compareTo(self) < 0)
                .thenComparing(Comparator.naturalOrder()));
    all.forEach(group -> group.forEach(member -> others.putIfAbsent(member.name(), member)));
    others.remove(self);
    peers = others.values().stream().map(peer).toArray(FencePeer[]::new);
    groups = new int[all.size()];
    needed = new int[all.size()];
    for (int group = 0; group < groups.length; group++) {
      int size = all.get(group).size();
      needed[group] = group == 0 ? size / 2 + 1 : (size + 1) / 2;
      for (Member member : all.get(group)) {
        groups[group] |=
            member.name().equals(self) ? SELF : bit(indexOf(FencePeer.idOf(member.name())));
      }
    }
  }

  static int bit(int peerIndex) {
    return 2 << peerIndex;
  }

  /** The index in {@link #peers}, or -1. */
  int indexOf(long id) {
    for (int index = 0; index < peers.length; index++) {
      if (peers[index].id == id) {
        return index;
      }
    }
    return -1;
  }

  boolean metBy(int nodes) {
    for (int group = 0; group < groups.length; group++) {
      if (Integer.bitCount(nodes & groups[group]) < needed[group]) {
        return false;
      }
    }
    return true;
  }

  boolean spansChange() {
    return groups.length > 1;
  }

  int silentPeers() {
    int silent = 0;
    for (FencePeer peer : peers) {
      silent += peer.responsive() ? 0 : 1;
    }
    return silent;
  }

  /** Whether this node votes, and hears from enough of the others. */
  boolean withinReach() {
    int nodes = SELF;
    for (int index = 0; index < peers.length; index++) {
      nodes |= peers[index].responsive() ? bit(index) : 0;
    }
    return (groups[0] & SELF) != 0 && metBy(nodes);
  }
}
