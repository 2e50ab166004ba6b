/// Everyday administration over HTTP: zones, feeds, parties, keys and the contact plan.
///
/// # The list of orders
///
/// An order is shown as its HTTP call, without the body. The outcome is `done`, `refused`, or
/// `unknown` if the order is under way or its call broke off. A refusal shows its cause, unless
/// that could quote the body. The list is part of the island's state, so a restore takes it back to
/// the backup. It lacks updates, which `history` shows, and commands on a stopped gateway, such as
/// `restore`.
///
/// It also lacks an order given while the island could save nothing. The gateway that takes an
/// order always logs it on standard error too.
@NullMarked
package interisland.node.admin;

import org.jspecify.annotations.NullMarked;
