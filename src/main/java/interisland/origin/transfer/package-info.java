/** The DNS requests that need a TSIG key: UPDATE, AXFR and IXFR. */
package interisland.origin.transfer;
