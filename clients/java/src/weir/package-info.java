/** The Java client of Weir, a content-based publish/subscribe broker network. Start with {@link weir.Client}. */
package weir;
