weir_library(deploy USES weir_server weir_etcd_launcher)
if(WEIR_TESTS)
  set_source_files_properties(tuning_test.cpp PROPERTIES
                              COMPILE_DEFINITIONS WEIR_SETTINGS_PAGE="${PROJECT_SOURCE_DIR}/docs/settings.md")
endif()
