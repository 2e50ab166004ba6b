package interisland.dtn.directory;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A party's directory as an operator sees it.
 *
 * @param keys its own public keys, oldest first
 * @param rotation {@code none}, {@code announced} or {@code switched}
 * @param waitingFor the parties that have not confirmed an announced key
 * @param retiresAt when the old key goes, once the party has switched
 * @param planVersion the mission time at which the plan was published, or 0 for a founding one
 * @param neighboursBehind those that have not confirmed every statement known here
 * @param freeNumber the next node number that no party has had
 */
public record DirectoryStatus(
    String party,
    List<String> keys,
    String rotation,
    List<String> waitingFor,
    @Nullable String retiresAt,
    long planVersion,
    int parties,
    List<String> neighboursBehind,
    long freeNumber) {}
