#pragma once

#include "model/readings/recall.h"
#include "model/readings/vocabulary.h"
