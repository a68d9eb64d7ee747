# Each folder may use only those named before it.
weir_folders(base ports matching protocol core runtime client jsonl gateway admin server tools)
