grove_test(readings grove_readings)
