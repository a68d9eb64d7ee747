# The roles that carry events from publishers to edges.
weir_folders(stream relay)
