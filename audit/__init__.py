"""An independent audit of Tidewater, written from its documentation alone."""
