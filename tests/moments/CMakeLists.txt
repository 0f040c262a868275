grove_test(moments grove_moments rapidcheck)
