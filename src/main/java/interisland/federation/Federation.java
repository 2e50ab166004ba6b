package interisland.federation;

import interisland.plan.Contact;
import java.util.List;

/** All that islands share: who they are, and the contact plan. */
public record Federation(List<Party> parties, List<Contact> contacts) {}
