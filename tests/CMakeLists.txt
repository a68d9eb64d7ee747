# The tests that span several folders. Unit tests lie beside the code that they test.
weir_folders(formats sim fuzz end_to_end)
