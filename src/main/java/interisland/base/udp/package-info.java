/** UDP sockets that move many datagrams in one system call, on 64-bit Linux. */
package interisland.base.udp;
