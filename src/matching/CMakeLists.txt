# Filters, the index that matches events against them, and the summaries that cover them.
weir_folders(filter pieces constants index summary)
