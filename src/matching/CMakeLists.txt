# Filters, the index that matches events against them, and the summaries that cover them.
weir_folders(filter index summary)

# Only a broker's own thread uses the index and the summaries, and only through roles that ThreadSanitizer does watch.
# Under it, placing one large filter takes so long that brokers on a busy machine take each other for dead.
if(WEIR_SANITIZE STREQUAL "thread")
  target_compile_options(weir_index PRIVATE -fno-sanitize=thread)
  target_compile_options(weir_summary PRIVATE -fno-sanitize=thread)
endif()
