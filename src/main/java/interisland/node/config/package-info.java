/// The TOML files: a node's config, a party's secrets, the federation, and a lab's scenario.
///
/// # Edits
///
/// Names of parties and nodes are 1 to 63 letters, digits, hyphens and underscores. A file is
/// UTF-8, and may have 64 MiB: comments, up to 100,000 contacts and as many blackouts, and 8 MiB of
/// all else. A running node takes on edits to `[neighbours]`, `lookup_networks`, `spare_share`,
/// `dnstap`, `rotate_answers`, tokens, TSIG keys, `island_secret`, `peer_tls`, `wait_for_reply_s`,
/// `ask_hubs`, `keep_copies`, `related_names`, `keep_unused_days` and the files of `[http_tls]`
/// within seconds; make them on every gateway.
///
/// Any other edit raises the alarm `config-ignored`, which names the restart or the order that it
/// needs. If a file has a fault, the last good config stays in force and `bad-config` names the
/// line. A restart forgets that config: a certificate chain that fails handshakes is then served,
/// under the same alarm. A token, key or right that a sound secrets file no longer has is revoked
/// all the same.
///
/// The founding keys, the members and the federation file are read by `interisland form`. From then
/// on the island's log holds them, so that all its nodes agree, and commands change them. A gateway
/// notices an edit of these keys, also one made while it was stopped:
///
/// - A new pattern in `hide`: The gateway gives the order to hide it.
/// - Any other edit of `hide`, `replicate`, `tickets_per_address` or other DNS servers:
///   `config-ignored` is raised until you give the matching order, or undo the edit.
/// - `zones`, `stale_after_s`, the names in `[members]`, `party_keys` or the federation file, or an
///   ION or HDTN plan that it names: The same. An edited party or link must agree with the
///   directory, as it does in a fresh `party export`.
///
/// A gateway with a new or emptied data folder cannot tell an edit from an old line. It hides each
/// pattern in `hide` that the island does not remember having published, and raises
/// `config-ignored` for each other item that the island does not have. After a restore or a
/// salvage, every item that the island lacks counts as an edit, so the config's `hide` patterns are
/// hidden again. A gateway does that once it runs, and before it takes a `resume`, so keep the
/// patterns in every gateway's config.
package interisland.node.config;
