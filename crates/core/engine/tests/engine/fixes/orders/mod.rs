mod requote_keeps_stops;
