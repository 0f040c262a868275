# This folder also builds by itself, against an installed Grove.
if(NOT TARGET Grove::client)
  cmake_minimum_required(VERSION 3.25)
  project(SendReadings LANGUAGES CXX)
  find_package(Grove REQUIRED)
endif()

add_executable(send-readings send_readings.cpp)
target_link_libraries(send-readings PRIVATE Grove::client)
