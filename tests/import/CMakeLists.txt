grove_test(import grove_import)
